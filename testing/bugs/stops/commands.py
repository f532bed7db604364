#!/usr/bin/env python3
"""Commands that outlive a stop or a closing, and brakes that vanish. Usage: commands.py CASE [--control]

With no case it lists them.
"""

import signal
import sys
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import CONTROL, MOTORS, Button, Cluster, Gateway, main, now, rigs, say, sleep

Test = Callable[[], bool]
CASES: dict[str, Test] = {}


def case(name: str) -> Callable[[Test], Test]:
    return lambda test: CASES.setdefault(name, test)


def interlock(message: str) -> str:
    rule = f'{{ message = "{message}", after = "enter", until = "exit" }}'
    return f'[[synchronizer]]\nname = "lane"\nscope = ["rig"]\ninterlock = [{rule}]\n'


def trip(message: str) -> str:
    rule = f'{{ message = "{message}", resume = "resume" }}'
    return f'[[synchronizer]]\nname = "brake"\nscope = ["rig"]\ntrips = [{rule}]\n'


class Site:
    def __init__(self, rules: str, more: str = "") -> None:
        self.cluster = Cluster(rigs(2, 'node = "n0"') + MOTORS + more, rules)
        self.button, self.gateway = Button(self.cluster), Gateway(self.cluster, "motor/0")
        self.since = now()

    def ordinary(self, kind: str, then: str = "", to: str = "rig/0") -> None:
        self.button.must(to, kind, {"then": then}, "control", 5000)

    def safety(self, kind: str, then: str = "", to: str = "rig/0") -> None:
        self.button.must(to, kind, {"then": then}, "safety", 2000)

    def pause(self) -> None:
        self.gateway.proc.send_signal(signal.SIGSTOP)
        sleep(0.05)

    def words(self, after: float = 1.5) -> list[str]:
        """What the gateway is told, once it runs again."""
        self.gateway.proc.send_signal(signal.SIGCONT)
        sleep(after)
        say(self.gateway.show(self.since))
        return self.gateway.since(self.since)


def moves_after_closing(rules: str, priority: str) -> bool:
    site = Site(rules + interlock("slow"))
    site.pause()
    site.ordinary("slow", f"send @motor/0 drive {priority} 9000")
    site.ordinary("enter")
    sleep(0.5)
    return "drive" in site.words()


@case("audit-1")
def closing_spares_a_stops_command() -> bool:
    """An interlock closes, and the move of an ordinary stop that it had permitted is handed over 0.5 s later."""
    return moves_after_closing("" if CONTROL else 'stops = ["slow"]\n', "control")


@case("audit-2")
def closing_spares_a_move_at_safety() -> bool:
    """The same for a move that any permitted turn sends at `safety`."""
    return moves_after_closing("", "control" if CONTROL else "safety")


def moves_after_stop(kind: str) -> bool:
    site = Site(f'stops = ["{kind}"]\n')
    site.ordinary("plain", "send @motor/0 drive control 9000 1000")
    stop = site.safety if kind == "urgent" else site.ordinary
    stop(kind, "send @motor/0 stop safety 1000" if CONTROL else "")
    return "drive" in site.words(2)


@case("lasts-1")
def silent_stop_withdraws_nothing() -> bool:
    """A stop whose safety handler sends no command leaves a held move, which is handed over a second later."""
    return moves_after_stop("urgent")


@case("lasts-1-ordinary")
def nor_does_an_ordinary_one() -> bool:
    """The same for a stop with an ordinary handler."""
    return moves_after_stop("slow")


@case("lasts-2")
def stop_brakes_one_endpoint_of_two() -> bool:
    """A stop brakes its actor's motor, and a held move for that actor's other endpoint is still handed over."""
    site = Site("# None.\n", '[[endpoint]]\nname = "hoist"\neach = "rig"\n')
    site.gateway = Gateway(site.cluster, "hoist/0")
    site.since = now()
    site.ordinary("plain", "send @hoist/0 drive control 9000 1000")
    site.safety("stop", "send @hoist/0 stop safety 1000" if CONTROL else "")
    return "drive" in site.words(2)


@case("lasts-3")
def running_turn_outlives_a_silent_stop() -> bool:
    """A turn that began before such a stop sends its move after it."""
    site = Site('stops = ["urgent"]\n')
    brake = "send @motor/0 stop safety 1000" if CONTROL else ""
    site.button.do("rig/0", "timer urgent 200 |" + brake)
    site.ordinary("slow", "spend 700; send @motor/0 drive control 9000")
    return "drive" in site.words()


@case("lasts-4")
def safety_move_goes_ahead_of_a_later_brake() -> bool:
    """A gateway has a resume's move and a later stop's brake, and hands over the move first. A trip prevents that."""
    site = Site(trip("stop") if CONTROL else "# None.\n")
    site.pause()
    site.safety("resume", "send @motor/0 drive safety 9000")
    site.safety("stop", "send @motor/0 exit safety 9000")
    return "drive" in site.words()


@case("lasts-5")
def safety_move_has_no_lease() -> bool:
    """A gateway that is cut off hands over a resume's move 2 s after a trip's stop was delivered."""
    site = Site(trip("stop"))
    site.pause()
    if CONTROL:
        site.ordinary("plain", "send @motor/0 drive control 9000")
    else:
        site.safety("resume", "send @motor/0 drive safety 9000")
    sleep(0.05)
    site.cluster.cut_client(site.gateway)
    site.safety("stop")
    sleep(2)
    return "drive" in site.words()


@case("lasts-6")
def stop_spares_another_actors_move() -> bool:
    """A stop that sends nothing leaves a move that another actor holds at the stopped actor's own endpoint."""
    site = Site('stops = ["urgent"]\n')
    site.ordinary("plain", "send @motor/0 drive control 9000 1000", to="rig/1")
    site.safety("urgent", "send @motor/0 stop safety 1000" if CONTROL else "")
    return "drive" in site.words(2)


@case("lasts-7")
def timely_go_safe_counts_as_late() -> bool:
    """A trip's handler sends nothing. "Go safe" is handed over in time, and `status` reports a late stop."""
    site = Site(trip("urgent"))
    site.safety("urgent", "send @motor/0 stop safety 1000" if CONTROL else "")
    site.words()
    return "stop_late_at_gateway" in site.cluster.run("status").stdout


@case("windows-1")
def heartbeat_ends_a_held_brake() -> bool:
    """A heartbeat ends a stop's brake that has a release, and the gateway is not told to go safe."""
    site = Site('stops = ["slow"]\n')
    site.ordinary("slow", "send @motor/0 stop control 9000 1000")
    if not CONTROL:
        site.safety("urgent", "send @motor/0 beat safety 1000")
    return not {"stop", "go_safe"} & set(site.words(2))


@case("windows-2")
def held_command_elsewhere_unguards_a_brake() -> bool:
    """A held command for another endpoint makes a stop's plain brake ordinary, so books-6 is back."""
    site = Site('stops = ["slow"]\n')
    held = "" if CONTROL else "; send @motor/1 beat control 9000 1000"
    site.button.do("rig/0", "timer urgent 200 | send @motor/0 beat safety 9000")
    site.ordinary("slow", "spend 700; send @motor/0 stop control 9000" + held)
    return not {"stop", "go_safe"} & set(site.words())


@case("windows-3")
def closing_ends_a_held_brake() -> bool:
    """An interlock closes and withdraws a stop's brake that has a release. The gateway is told nothing."""
    site = Site('stops = ["slow"]\n' + interlock("slow"))
    site.ordinary("slow", "send @motor/0 stop control 9000 1000")
    if not CONTROL:
        site.ordinary("enter")
    return not {"stop", "go_safe"} & set(site.words(2))


chosen = [it for it in sys.argv[1:] if it in CASES]
if len(chosen) != 1:
    print("".join(f"{name:18}{test.__doc__}\n" for name, test in CASES.items()), end="")
    sys.exit(2)
main(CASES[chosen[0]])
