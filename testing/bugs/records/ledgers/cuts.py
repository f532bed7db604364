"""What a backup must have and must lack. The other checks show that the history through its restore is a sound one."""

from collections import defaultdict
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from check import Judge


def give_up(j: "Judge") -> None:
    """All that came after a backup is gone, and an outcome that was told while it was taken may be."""
    for began, ended, restored in j.record["cuts"]:
        for run in [run for run, it in j.runs.items() if ended < it["s"][0] < restored]:
            j.given_up.add(j.runs.pop(run)["run"])
        for send in (it for it in j.record["sends"] + j.record["tries"] if it["at"] < restored):
            if send["at"] > ended:
                send["given_up"] = True
            elif not send["results"] or send["results"][-1]["at"] > began:
                send.update(killed=True, results=[], in_doubt=send["results"])


def judge(j: "Judge") -> None:
    def counts(send: dict[str, Any]) -> bool:
        return (send["id"], send["to"][0]) in j.got

    for began, _, restored in j.record["cuts"]:
        last_kept: dict[str, int] = defaultdict(int)
        sends = [it for it in j.record["sends"] if it["at"] < restored]
        for send in filter(counts, sends):
            last_kept[send["sender"]] = send["at"]
        for send in sends:
            for told in (it for it in send.get("in_doubt", []) if it["outcome"] == "delivered"):
                j.need("cut_lacks_cause", counts(send) or told["at"] > last_kept[send["sender"]], send)
        for body, _ in j.chains.values():
            after = [turn for turn in body if turn["s"][1] > restored]
            if after and body[0]["t1"] < began:
                j.need("restore_untold", after[0]["kind"] == "restored", after[:3])
    restores = [it for it in j.record["faults"] if it[0] in ("restore", "backup", "skewed")]
    for turn in j.kinds["restored"]:
        j.need("false_restored", any(it[2] < turn["t1"] < it[3] + 10**10 for it in restores), turn)
