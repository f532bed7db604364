# dates-10: a timer undid a closing that shared a batch with the turn that set it

Status: fixed

Found by the rules' swarm, in one of 1,000 fresh seeds. One sender sent a revocation at an ordinary priority, under a rule that raises it, and then another as a safety message. The first set a timer for a permit. That permit outlived the second revocation, and the machine moved.

Cause: the outcomes of a batch are logged in the order of their streams, so the rules heard of the second turn first. A date took each closing for its sender's latest, and so forgot the second.

Fix: a date keeps the later of one sender's closings.

Test: `swarm::a_date_keeps_the_later_of_two_closings_in_one_batch` in `crates/sim/tests/synchronizers` runs that seed, which failed before the fix. `rules::dates::tests` has the two closings in both orders.

Cost: none.
