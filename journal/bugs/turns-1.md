# turns-1: a crossing that was called off left the carrier in neither set

Status: fixed

Found by an independent test of sets and turns (a model). With it go turns-2 and turns-15. The call-off came from a refusal in the same job, or undid a second crossing, or met an unrelated join. Scripts: `testing/bugs/turns/refusal-calls-off-into-neither-set.py`, `testing/bugs/turns/called-off-into-neither-set.py`, `testing/bugs/turns/third-join-defeats-call-off.py`.

Cause: a leave did not remember its join. It was taken back only if every open join was called off, only from a confirmed place, and only by a turn that joined nothing, where a report's turn in the same job counted as part of the sending turn.

Fix: each turn's wishes are one change, and a waiting leave is stored with the joins that it belongs to (`state/crossings.rs`). The first version also recorded the leave that calls a join off, so a later call-off brought that join back; the test of two call-offs caught it.

Test: the first three tests of `crossings` in `crates/tidegate/tests/turns`.

Cost: a new table. If one turn joins two sets and leaves a third, calling off either join keeps the third.
