# stops-5: while `at_least` was added, one confirmation permitted two lifts

Status: fixed

Found by an outside test of rules, stops and brakes (a model). A shared `requires` with `once` gained `at_least` while a pass was out. Both lifts for one `locked` were delivered.

Cause: the turn was judged by the old limits and recorded by the new. No permit was ripe by those, so none was used up. A member of a group whose verdict comes to a new leader did the same under a rule on one actor.

Fix: if an earlier leader let the turn run and no permit covers it, the permits from before it are merged at their least favourable times, and lose one use. Dropping all of the key's permits would be simpler, but would lose the exact count of a bounded buffer.

Test: `a_permit_is_used_once_while_its_limits_are_edited` in `crates/sim/tests/synchronizers/edited.rs`, for a pass and for a group.

Runs: the outside script showed it in 3 of 3 runs on 0.6.0. With the fix it passed, once, and so did its control. They sent 4,339 and 4,385 confirmations.

Cost: that key's other permits may ripen later or expire sooner than their own times say.
