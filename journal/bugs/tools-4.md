# tools-4: an actor that was added to a stopped set's members drove before it was stopped

Status: fixed

Found by an independent test of the operator's tools (a model). Script: `testing/bugs/tools/added-member-drives-in-stopped-set.py`.

Cause: its turns were freed by the warden's first answer, which lacks the stops that only members are still under.

Fix: they wait until it has entered, which takes a canvass. A new leader finds such members by their places.

Test: `edited_sets::an_added_member_has_no_turn_before_a_stop_that_another_is_still_under` in `crates/tidegate/tests/turns`.

Cost: it waits about a second longer, or while a member's shard is out of reach. So does a member that enters anew after a restore.
