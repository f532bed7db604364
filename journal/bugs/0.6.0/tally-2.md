# tally-2: after a zone's restart, what a wide group had caused went ahead of that group

Status: fixed

Found by an outside test of the core (a model), by reading. One zone missed a wide group's verdict. Another heard it, restarted, and sent its member's follow-up, which counted ahead of the group's own turn in the first zone.

Cause: the *era* that keeps effects behind their group was only in memory, except at the decider. A shard that restarted sent what its log owed in an earlier era. That held for any shard that only passed an effect on.

Fix: a leader logs the node's era ahead of the first change that it makes in it, and a new leader takes the log's era up before it sends. An idle shard logs nothing. Since no restart resets the count any more, it has 64 bits. Old logs decode as they are.

The first fix passed its test and still failed the outside script, in every round but the first. A restarted node had heard an older era from the zone that missed the verdict, and its first entry wrote that over the log's. The log now keeps the greater, and the test begins with an earlier group. An outside test of the fix found the same, as routes-6.

Having each restart end an era was weighed and left. The restarted node does not know which, and nor need the next node on the way.

Test: `wide_groups::so_it_does_although_the_shard_that_passes_it_on_restarts` in `crates/sim/tests/contract`.

Cost: a few bytes in an entry after each commit of a wide group. A broken client that names the last era now has all turns wait for wide groups for good, and not only until every process has been down together. That costs time alone.
