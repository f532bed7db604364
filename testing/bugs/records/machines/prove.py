"""One change to a record for each check, which that check must notice."""

import copy
from collections.abc import Callable

from check import Judge, is_move
from world import Fields


def forget_brakes(record: Fields) -> None:
    for gateway in record["gateways"]:
        gateway["signals"][1:] = filter(is_move, gateway["signals"][1:])


def repeat_first_move(record: Fields) -> None:
    """Each gateway is handed its first move again at the end of its run."""
    for signals in (it["signals"] for it in record["gateways"]):
        signals += [
            it | dict(before=signals[-1]["at"], at=signals[-1]["at"]) for it in signals if is_move(it)
        ][:1]


def forget_resumes(record: Fields, holders: Callable[[str], bool]) -> None:
    record["sends"] = [
        it for it in record["sends"] if it["kind"] in ("stop", "halt", "bar") or not holders(it["by"])
    ]


def forget_own_resumes(record: Fields) -> None:
    """Only the operator's resumes stay, which end no button's stop."""
    forget_resumes(record, lambda holder: holder != "default")


def list_every_stop_always(record: Fields) -> None:
    rows = [row for it in record["lists"] for row in it["stops"]]
    for listed in record["lists"]:
        listed["stops"] = rows


CHANGES: dict[str, Callable[[Fields], object]] = {
    "older_move_follows": repeat_first_move,
    "moves_after_stop": repeat_first_move,
    "move_overtakes_brake": forget_brakes,
    "stop_never_brakes": forget_brakes,
    "moves_before_order": lambda it: it["orders"].clear(),
    "hold_unlisted": lambda it: it["restarts"][0]["listed"].clear(),
    "moves_after_restore": lambda it: forget_resumes(it, lambda _: True),
    "moves_after_crash": lambda it: forget_resumes(it, lambda _: True),
    "moves_while_stopped": forget_own_resumes,
    "moves_between_resumes": forget_own_resumes,
    "moves_on_other_zones_resume": forget_own_resumes,
    "missed_member_moves": forget_own_resumes,
    "stop_unlisted": lambda record: [it["stops"].clear() for it in record["lists"]],
    "ended_stop_listed": list_every_stop_always,
    "joiner_moves": forget_own_resumes,
}


def prove(record: Fields) -> bool:
    """Only checks that had a case in this round can be tried."""
    sound, unnoticed = Judge(record), []
    tried = [name for name in CHANGES if sound.cases[name]]
    for name in tried:
        CHANGES[name](changed := copy.deepcopy(record))
        unnoticed += [name] * (len(Judge(changed).failed[name]) <= len(sound.failed[name]))
    print("corrupted for:", *tried)
    for name in unnoticed:
        print(f"FAILED unnoticed_{name}: 1 of 1")
    return not unnoticed
