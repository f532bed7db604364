import json
import math
import pickle
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import Site
from quay import PATIENT, SAFETY, bring, container_of, driven

import tidegate
from tidegate import Client, Terms


def test_a_message_is_accepted_and_delivered(client: Client) -> None:
    text = 'Ü "quoted" \\ \n 🏗'
    sent = client.send("carrier/0", "bring", bring(text), PATIENT)
    assert sent.acceptance().outcome in ("accepted", "delivered")
    report = sent.outcome()
    assert (report.to, report.outcome, report.final, report.reason) == ("carrier/0", "delivered", True, None)
    assert report.age_ms is not None
    assert report.age_ms[0] <= report.age_ms[1]
    assert sent.settled().delivered
    assert container_of(client, "carrier/0") == text


def test_a_held_message_is_accepted_long_before_its_turn(client: Client) -> None:
    later = Terms("control", within_ms=3_600_000, release_ms=3_000_000)
    report = client.send("carrier/0", "bring", bring("later"), later).acceptance()
    assert (report.outcome, report.final, report.delivered) == ("accepted", False, False)
    with pytest.raises(TypeError, match="neither true nor false"):
        bool(report)


def test_a_repeat_never_runs_again_after_a_restart_of_both_sides(idle_site: Site) -> None:
    for message in (bring("A"), dict(reversed(bring("A").items()))):
        with idle_site.up(), tidegate.connect(idle_site.cluster, idle_site.key()) as client:
            before = container_of(client, "carrier/0")
            assert client.send("carrier/0", "bring", message, PATIENT, id="job-Å").settled().delivered
            assert container_of(client, "carrier/0") == (before or "A")
            other = client.send("carrier/0", "bring", bring("C"), PATIENT, id="job-Å").settled()
            assert (other.outcome, other.reason) == ("refused", "id_reused")
            assert client.send("carrier/0", "bring", bring("B"), PATIENT).settled().delivered


def test_a_bad_id_raises_and_sends_nothing(client: Client) -> None:
    for bad, saying in [("", "empty"), (" \n", "blank"), ("x" * 257, "256 bytes at most")]:
        with pytest.raises(ValueError, match=saying):
            client.send("carrier/0", "bring", bring("A"), PATIENT, id=bad)
    with pytest.raises(TypeError):
        client.send("carrier/0", "bring", bring("A"), PATIENT, id=7)  # type: ignore[arg-type]
    assert container_of(client, "carrier/0") is None


def test_one_sender_keeps_its_order(client: Client) -> None:
    sends = [client.send("carrier/0", "bring", bring(str(n)), PATIENT) for n in range(300)]
    assert all(sent.outcome().delivered for sent in sends)
    assert container_of(client, "carrier/0") == "299"


def test_threads_share_a_client(client: Client) -> None:
    def work(n: int) -> object:
        sender = client.new_sender()
        sender.send(f"carrier/{n}", "bring", bring(f"box {n}"), PATIENT)
        return sender.ask(f"carrier/{n}", "where", {}, PATIENT).message["container"]

    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(work, range(6))) == [f"box {n}" for n in range(6)]


def test_a_large_message_arrives_whole(client: Client) -> None:
    text = "".join(str(n) for n in range(150_000))
    assert client.send("carrier/0", "bring", bring(text), PATIENT).outcome().delivered
    assert container_of(client, "carrier/0") == text


def test_a_broadcast_reports_on_every_member(client: Client) -> None:
    stop = client.broadcast("quay", "stop", None, SAFETY)
    assert len(stop.acceptances()) == 8
    assert {report.to: report.delivered for report in stop.settled()} == dict.fromkeys(
        client.members("quay"), True
    )
    assert client.ask("crane/1", "where", None, PATIENT).message == {"stopped": True, "container": None}


@pytest.mark.parametrize("form", ["send_atomic", "send_ordered"])
def test_a_group_is_delivered_whole_or_not_at_all(client: Client, form: str) -> None:
    def send(container: str) -> tidegate.Report:
        members = [tidegate.Member(f"carrier/{n}", "bring", bring(container)) for n in range(3)]
        sent: tidegate.Sent = getattr(client, form)(members, PATIENT)
        return sent.settled()

    with driven(client, 3):
        assert send("first").delivered
        assert client.send("carrier/2", "stop", None, SAFETY).settled().delivered
        failed = send("second")
    assert (failed.outcome, failed.to) == ("missed", "carrier/2")
    assert "it is stopped" in str(failed.detail)
    assert [container_of(client, f"carrier/{n}") for n in range(3)] == ["first"] * 3


def test_failures_name_their_reason(client: Client, site: Site) -> None:
    def reason(kind: str, message: object, terms: Terms = PATIENT) -> str | None:
        return client.send("carrier/0", kind, message, terms).settled().reason

    assert reason("fly", None) == "no_handler"
    assert reason("bring", {"container": 7}) == "handler_failed"
    assert reason("bring", bring("x" * (5 << 20))) == "too_large"
    assert reason("bring", bring("x"), Terms("bulk", within_ms=4e12)) == "deadline_too_far"
    assert (
        reason("bring", bring("x"), Terms("bulk", within_ms=9_000, backdate_ms=9_000)) == "deadline_too_short"
    )

    site.run("key", "issue", "planner", "--target", "crane").check_returncode()
    with tidegate.connect(site.cluster, site.key("planner")) as planner:
        assert planner.send("crane/0", "stop", None, SAFETY).outcome().reason == "forbidden"


def test_a_repeat_of_a_question_gets_the_first_answer(client: Client) -> None:
    def container(id: str) -> object:
        return client.ask("carrier/0", "where", None, PATIENT, id=id).message["container"]

    assert client.send("carrier/0", "bring", bring("A"), PATIENT).settled().delivered
    assert container("first") == "A"
    assert client.send("carrier/0", "bring", bring("B"), PATIENT).settled().delivered
    assert [container("first"), container("second")] == ["A", "B"]


def test_a_question_that_fails_raises(client: Client) -> None:
    with pytest.raises(tidegate.NotDelivered) as failure:
        client.ask("crane/0", "fly", None, PATIENT)
    assert failure.value.report.reason == "no_handler"
    # Worker pools send exceptions home.
    assert "no handler" in str(pickle.loads(pickle.dumps(failure.value)))
    with pytest.raises(tidegate.Unanswered):
        client.ask("crane/0", "resume", None, Terms("safety", within_ms=3_000))


def test_mistakes_raise_at_once_and_send_nothing(client: Client) -> None:
    with pytest.raises(tidegate.UnknownName, match="crane/9"):
        client.send_atomic([("carrier/0", "bring", bring("x")), ("crane/9", "lift", {})], PATIENT)
    with pytest.raises(tidegate.UnknownName, match="set"):
        client.broadcast("crane/0", "stop", None, SAFETY)
    with pytest.raises(ValueError, match="NaN"):
        client.send("carrier/0", "bring", {**bring("x"), "tonnes": math.nan}, PATIENT)
    with pytest.raises(ValueError, match="at least one member"):
        client.send_ordered([], PATIENT)
    assert container_of(client, "carrier/0") is None


@pytest.mark.parametrize("ms", [-1, math.nan, math.inf, 1e30])
def test_a_time_must_be_one(ms: float) -> None:
    with pytest.raises(ValueError, match="within_ms"):
        Terms("normal", within_ms=ms)


def test_a_priority_must_be_one() -> None:
    with pytest.raises(ValueError, match="safety"):
        Terms(json.loads('"urgent"'), within_ms=1)


def test_other_threads_run_while_a_large_group_is_sent(client: Client) -> None:
    members = [(f"carrier/{n}", "bring", bring("x" * 3_000_000)) for n in range(2)]
    go, has_run = threading.Event(), threading.Event()

    def run() -> None:
        go.wait()
        has_run.set()

    other = threading.Thread(target=run)
    other.start()
    # Then it runs only if this thread lets go of the interpreter's lock.
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1000)
    try:
        go.set()
        for _ in range(200):
            # It is checked and copied, and then refused before it leaves.
            client.send_atomic(members, SAFETY)
            if has_run.is_set():
                break
        assert has_run.is_set()
    finally:
        sys.setswitchinterval(interval)
        other.join()
