"""`tidegate send` and `tidegate watch`."""

import json
from typing import Any

from local_cluster import Site, read_line, write_line
from quay import PATIENT, bring, container_of, driven, repeating

from tidegate import Client


def send(site: Site, *arguments: str, stdin: str = "") -> tuple[int, list[dict[str, Any]]]:
    result = site.run("send", *arguments, "--within", "20s", stdin=stdin)
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]


def test_one_send_from_arguments(site: Site) -> None:
    code, [report] = send(site, "carrier/0", "bring", json.dumps(bring("box")))
    assert (code, report["to"], report["outcome"], report["final"]) == (0, "carrier/0", "delivered", True)

    code, reports = send(site, "quay", "stop", "--broadcast", "--priority", "safety")
    assert (code, [report["outcome"] for report in reports]) == (0, ["delivered"] * 8)

    code, [line] = send(site, "carrier/0", "where", "--ask")
    assert (code, line["answer"]["message"]) == (0, {"stopped": True, "container": "box"})

    code, [report] = send(site, "carrier/0", "bring", json.dumps(bring("other")))
    assert (code, report["outcome"], report["reason"]) == (1, "missed", "handler_failed")


def test_a_file_of_jobs_with_ids_can_be_sent_again(site: Site, client: Client) -> None:
    def lines(*boxes: str) -> str:
        jobs = ({"to": "carrier/0", "kind": "bring", "message": bring(box), "id": box} for box in boxes)
        return "".join(json.dumps(job) + "\n" for job in jobs)

    assert send(site, stdin=lines("A", "B", "A"))[0] == 0
    assert send(site, stdin=lines("C", "B"))[0] == 0
    assert send(site, "carrier/0", "bring", json.dumps(bring("A"), indent=2), "--id", "A")[0] == 0
    assert container_of(client, "carrier/0") == "C"

    code, [report] = send(site, "carrier/0", "bring", json.dumps(bring("D")), "--id", "A")
    assert (code, report["reason"]) == (1, "id_reused")
    code, [line] = send(site, stdin='{"broadcast": "quay", "kind": "where", "id": "A"}')
    assert (code, line["error"]) == (1, "only a single message, with `to` or `ask`, can have an `id`")


def test_mistakes_in_arguments_print_no_json(site: Site) -> None:
    for arguments, saying in [
        (["crane/9", "where", "--within", "1s"], "crane/9"),
        (["crane/0", "where"], "--within"),
        (["crane/0", "where", "--within", "1s", "--id", ""], "an id cannot be empty"),
        (["quay", "where", "--within", "1s", "--id", "A", "--broadcast"], "cannot be used with"),
        (["crane/0", "where", "--within", "20"], "unit"),
        (["crane/0", "lift", "{container}", "--within", "1s"], "key must be a string"),
    ]:
        result = site.run("send", *arguments)
        assert (result.returncode > 0, result.stdout) == (True, "")
        assert saying in result.stderr


def test_lines_are_sent_in_order_and_a_bad_one_spoils_no_other(client: Client, site: Site) -> None:
    members = [{"to": f"carrier/{n}", "kind": "bring", "message": bring("pair")} for n in range(2)]
    lines = [
        "\ufeff" + json.dumps({"atomic": members}),
        "",
        "not json",
        json.dumps({"to": "carrier/0", "kind": "bring", "message": bring("typo"), "within": 5}),
        json.dumps({"to": "carrier/0", "broadcast": "quay", "kind": "stop"}),
        json.dumps({"to": "carrier/0", "kind": "bring", "message": bring("x" * (9 << 20))}),
        json.dumps({"ask": "carrier/0", "kind": "where"}),
        json.dumps({"to": "carrier/0", "kind": "bring", "message": bring("last")}),
        json.dumps({"ordered": members, "within_ms": 1e9}),
    ]
    with driven(client, 2):
        code, output = send(site, stdin="\r\n".join(lines))
    by_line = {entry["line"]: entry for entry in output}
    assert (code, list(by_line)) == (1, [1, 3, 4, 5, 6, 7, 8, 9])
    assert by_line[1]["outcome"] == by_line[8]["outcome"] == "delivered"
    for line, saying in [(3, "expected"), (4, "unknown field `within`"), (5, "exactly one"), (6, "longer")]:
        assert saying in by_line[line]["error"]
    assert by_line[7]["answer"]["message"]["container"] == "pair"
    assert by_line[9]["reason"] == "deadline_too_far"


def test_a_long_file_of_large_messages_is_paced_and_not_refused(site: Site) -> None:
    line = json.dumps(
        {"to": "crane/0", "kind": "locked", "message": {"container": "A", "pad": "x" * 1_000_000}}
    )
    code, output = send(site, stdin=f"{line}\n" * 150)
    assert (code, [entry["outcome"] for entry in output]) == (0, ["delivered"] * 150)


def test_an_outcome_is_printed_while_the_input_stays_open(client: Client, site: Site) -> None:
    with site.spawn(site.binary, "send", "--within", "20s", "--window", "1") as process:
        for name in ("one", "two"):
            write_line(process, json.dumps({"to": "carrier/0", "kind": "bring", "message": bring(name)}))
            assert json.loads(read_line(process))["outcome"] == "delivered"
            assert container_of(client, "carrier/0") == name


def test_watch_prints_silence_and_commands(client: Client, site: Site) -> None:
    assert "--key" in site.run("watch", "--as", "drive/0").stderr
    options = ["--as", "drive/0", "--key", str(site.key()), "--silence-after", "50ms", "--count", "1"]
    with site.spawn(site.binary, "watch", *options) as watch:
        assert [json.loads(read_line(watch)) for _ in range(3)] == [
            {"event": "attached"},
            {"event": "go_safe", "stands_for": None},
            {"event": "silence"},
        ]
        with repeating(lambda: client.send("carrier/0", "bring", bring("box"), PATIENT)):
            event = json.loads(read_line(watch))
        assert 0 <= event.pop("time_left_ms") <= 100
        command = {"from": "carrier/0", "kind": "bring", "message": bring("box"), "priority": "control"}
        assert event == {"event": "command", **command}
        assert watch.wait() == 0
