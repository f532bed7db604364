import json
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest
from local_cluster import Site, read_line
from quay import PATIENT, SAFETY, bring, repeating

import tidegate
from tidegate import Client, Command, GoSafe, Silence, Trip


def test_a_command_arrives_and_then_expires(client: Client) -> None:
    drive = client.attach("drive/1")
    assert isinstance(next(drive), GoSafe)
    with repeating(lambda: client.send("carrier/1", "bring", bring("box"), PATIENT)):
        command = next(drive)
    assert isinstance(command, Command)
    assert (command.sender, command.kind, command.priority) == ("carrier/1", "bring", "control")
    assert command.message == bring("box")
    assert command.time_left_ms() <= 100
    time.sleep(0.1)
    assert command.time_left_ms() == 0


def test_a_command_that_expired_unread_is_never_handed_over(client: Client) -> None:
    drive = client.attach("drive/1")
    assert isinstance(next(drive), GoSafe)
    assert client.send("carrier/1", "bring", bring("stale"), PATIENT).settled().delivered
    time.sleep(0.15)
    with pytest.raises(TimeoutError):
        drive.next(timeout_ms=100)
    with repeating(lambda: client.send("carrier/1", "bring", bring("fresh"), PATIENT)):
        command = drive.next()
    assert isinstance(command, Command)
    assert command.message == bring("fresh")


def test_silence_is_told_once_even_with_the_cluster_gone(idle_site: Site) -> None:
    with idle_site.up():
        client = tidegate.connect(idle_site.cluster, idle_site.key())
        start = time.monotonic()
        hoist = client.attach("hoist/0", silence_after_ms=1_000)
    with client:
        assert hoist.next() == GoSafe(None)
        assert hoist.next() == Silence()
        assert time.monotonic() - start >= 1
        with pytest.raises(TimeoutError):
            hoist.next(timeout_ms=1_200)


def test_status_names_a_gateway_whose_program_takes_nothing(client: Client, site: Site) -> None:
    def await_status(contact: str, key: str) -> None:
        end = time.monotonic() + 60
        while True:
            hoist = json.loads(site.run("status", "--json").stdout)["gateways"][0]
            if (hoist["contact"], hoist[key]) == (contact, ["crane/0"]):
                return
            assert time.monotonic() < end, hoist

    hoist = client.attach("hoist/0")
    assert isinstance(hoist.next(), GoSafe)
    assert client.send("crane/0", "stop", None, SAFETY).settled().delivered
    await_status("hung", "not_braked")
    with suppress(TimeoutError):
        while True:
            hoist.next(timeout_ms=2_000)
    await_status("heard", "braked")


def test_status_names_a_gateway_whose_program_lets_a_command_expire(client: Client, site: Site) -> None:
    def await_contact(wanted: str) -> None:
        end = time.monotonic() + 60
        while True:
            gateways = json.loads(site.run("status", "--json").stdout)["gateways"]
            if {"endpoint": "drive/1", "contact": wanted}.items() <= gateways[3].items():
                return
            assert time.monotonic() < end, gateways

    drive = client.attach("drive/1")
    assert isinstance(next(drive), GoSafe)
    with repeating(lambda: client.send("carrier/1", "bring", bring("box"), PATIENT)):
        await_contact("hung")
        assert isinstance(next(drive), Command)
    # It goes on asking, so no command that was still on its way expires.
    with suppress(TimeoutError):
        while True:
            drive.next(timeout_ms=2_000)
    await_contact("heard")


def test_a_second_client_takes_the_endpoint_over(client: Client, site: Site) -> None:
    hoist = client.attach("hoist/0")
    assert isinstance(hoist.next(), GoSafe)
    with tidegate.connect(site.cluster, site.key()) as other:
        other.attach("hoist/0")
        with pytest.raises(tidegate.Detached):
            hoist.next()


def test_a_stop_trips_the_gateways_that_are_there_and_names_the_rest(client: Client) -> None:
    drive = client.attach("drive/2")
    assert isinstance(drive.next(), GoSafe)
    stop = client.broadcast("quay", "stop", None, tidegate.Terms("safety", within_ms=3_000))
    assert isinstance(drive.next(), Trip)
    assert set(stop.not_braked()) == {report.to for report in stop.outcomes()} - {"carrier/2"}
    del drive
    told = client.attach("drive/2").next()
    assert isinstance(told, GoSafe)
    assert told.stands_for is not None
    assert told.stands_for.kind == "stop"


def test_a_key_names_its_endpoints(site: Site) -> None:
    site.run("key", "issue", "gateway", "--endpoint", "hoist/0").check_returncode()
    with tidegate.connect(site.cluster, site.key("gateway")) as client:
        client.attach("hoist/0")
        with pytest.raises(tidegate.Detached):
            client.attach("hoist/1")


def lift(client: Client) -> None:
    terms = tidegate.Terms("control", within_ms=150)
    client.send("crane/0", "locked", {"container": "box"}, terms)
    client.send("crane/0", "lift", {"container": "box"}, terms)


def test_the_manuals_gateway_hoists_as_written(client: Client, site: Site) -> None:
    page = (Path(__file__).parents[2] / "docs/gateways.md").read_text()
    code = page.split("```python")[1].split("```")[0]
    with site.spawn(sys.executable, "-u", "-c", code) as gateway, repeating(lambda: lift(client)):
        while "hoisting box" not in read_line(gateway):
            pass


def test_the_example_gateway_lifts_and_brakes(client: Client, site: Site) -> None:
    example = Path(__file__).parents[1] / "examples/crane_gateway.py"
    with site.spawn(sys.executable, example, "hoist/0", "--key", site.key()) as gateway:

        def says(text: str) -> None:
            while text not in read_line(gateway):
                pass

        says("attached")
        with repeating(lambda: lift(client)):
            says("hoisting box")
        says("braking: silence")
        with repeating(lambda: client.send("crane/0", "stop", None, SAFETY)):
            says("braking: a trip")
        client.attach("hoist/0")
        says("braking: this gateway is ending")
        assert gateway.wait() == 1
