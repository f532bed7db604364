# turns-4: a stop behind its sender's join wedged the shard

Status: fixed

Found by an independent test of sets and turns (a model). The leader spun until the stop's own deadline. Script: `testing/bugs/turns/stop-behind-join-wedges-shard.py`.

Cause: the stop was accepted for an actor outside the set. By its turn the actor was entering, and the limit of the set's `deadline` rule had passed. No job would start it, and nothing ended it.

Fix: dispatch ends whatever is past such a limit. That alone would miss the stop, so a safety message other than a resume still runs while its actor is entering a set, whose rules are promised only from `joined`.

Test: `crossings::a_stop_behind_its_senders_join_holds_up_nothing` in `crates/tidegate/tests/turns`.

Cost: none.
