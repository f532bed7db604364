# sets-1: a member that was taken out of `may_join` while it crossed missed a stop for good

Status: fixed

Found by a reading of the code (a model), and shown in the simulator. An actor was crossing out of a set when an edit took it out of `may_join`. The set was stopped, the crossing was called off, and a second edit put the actor back. It was a member of a stopped set, and was not stopped.

Cause: the fix of [tools-8](tools-8.md) marked only those that wanted to stay. One that waits to leave is still a member, and may yet stay.

Fix: every member that is out of `may_join` is marked, until it has left or has entered anew. One that is put back while it still waits to leave gets the set's stops too, and its ordinary turns wait for them.

Test: `edited_sets::a_member_that_is_taken_out_while_it_crosses_gets_the_stop_that_it_missed` in `crates/tidegate/tests/turns`.

Cost: the `joined` of such a crossing waits for the old set's keepers too.
