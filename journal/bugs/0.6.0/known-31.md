# known-31: workloads that pass on their one seed miss accepted work on others

Status: fixed

Found by an outside reading of the manual and the journal (a model). With no fault, `backlog-beside-holds` missed in 7 of 24 seeds, and the workload of [checks-2](../checks-2.md) in 3 of 24.

[Late groups](../../late-groups.md) traces both, and has the fixes. A group that lost its booking went behind its sender's later ones. A short member became due at once, with no test of its worker's plan. Other workloads still miss, for other causes: see [drill-6](../drill-6.md).

Test: `a_backlog_beside_holds_misses_nothing_on_any_seed` in `testing/drill/tests/workloads.rs`. It runs 64 seeds, and failed without the fixes.

Cost: saturated actors refuse up to 15% more groups. A booking and an offer are each one span longer on the wire.

## A test was replaced after it failed

`nothing_that_is_accepted_misses` ran this workload on one seed, and failed at 27ca62f5 with one miss. It had passed at 5e8f49ec, and no change between the two is to admission. On seeds 1 to 200, 0.6.0 has 87 misses in 50 seeds, and 27ca62f5 has 82 in 44. So the seed had passed by luck.

`a_backlog_beside_holds_misses_no_more_often_than_it_did` ran those 200 seeds in its place, and allowed misses in 68. A second reader found that weaker. It went with the fix, and the first test runs this workload again.
