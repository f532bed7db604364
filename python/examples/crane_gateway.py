"""A gateway between one crane's actor and its hoist, for the quay that `tidegate init` writes.

    tidegate key issue gateway-0 --endpoint hoist/0
    python crane_gateway.py hoist/0 --key keys/gateway-0.key

The hoist moves only while fresh commands keep coming. On anything else it brakes.
"""

import argparse
import sys
from signal import SIGTERM, default_int_handler
from signal import signal as handle_signal

import tidegate
from tidegate import Command, GoSafe, Silence, Trip

SILENCE_MS = 500


class Hoist:
    """Stands for the machine. A real gateway writes to its controller here."""

    def lift(self, container: str) -> None:
        print(f"hoisting {container}", flush=True)

    def brake(self, why: str) -> None:
        print(f"braking: {why}", flush=True)


def obey(hoist: Hoist, signal: Command | Silence) -> None:
    match signal:
        # Python may have paused since the command was handed over, so look at the time last of all.
        case Command(kind="lift", message={"container": container}) if signal.time_left_ms() > 0:
            hoist.lift(container)
        case Command(kind="lift"):
            hoist.brake("a lift came too late")
        case Command(kind="resume"):
            pass  # The brake stays on until the next lift.
        case Command(kind=kind):
            hoist.brake(kind)
        case Trip():
            hoist.brake("a trip")
        case GoSafe():
            hoist.brake("told to go safe")
        case _:
            hoist.brake("silence")


def main() -> None:
    parser = argparse.ArgumentParser(description="Drive one hoist.")
    parser.add_argument("endpoint", help="such as hoist/0")
    parser.add_argument("--key", required=True, help="a key that may attach as the endpoint")
    parser.add_argument("--cluster", default="cluster.toml")
    options = parser.parse_args()

    # SIGTERM is a planned end, so it raises KeyboardInterrupt as Ctrl-C does.
    handle_signal(SIGTERM, default_int_handler)
    hoist = Hoist()
    hoist.brake("this gateway is starting")
    with tidegate.connect(options.cluster, options.key) as client:
        signals = client.attach(options.endpoint, silence_after_ms=SILENCE_MS)
        try:
            print(f"attached as {options.endpoint}", flush=True)
            for signal in signals:
                obey(hoist, signal)
        except KeyboardInterrupt:
            pass
        finally:
            hoist.brake("this gateway is ending")
        # Only a planned end comes here. Any other counts as a crash, and the machine then needs a resume.
        signals.leave()


if __name__ == "__main__":
    try:
        main()
    except tidegate.Error as error:
        sys.exit(f"error: {error}")
