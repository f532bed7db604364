# drill-5: an accepted control message misses behind another sender's large turn

Status: fixed

Found by the project's own simulator. A turn that sends 4 MB made an accepted message of 50 ms miss, in 7 of 20 simulated seeds of 27bd9fb.

The turn declares no size. Once the shard had learnt half of it, the turn was planned as large, and its worker waited until it was all logged, which took twice the plan. A worker that waits looks at no item, so the message never made the turn give way.

A worker now waits for the log only as long as was planned. A random workload showed a second way: the large turn shared a batch with its actor's urgent turns, which could not be undone with it. A turn that sends more than the log takes in 2 ms now runs again in a job of its own, if it followed such turns. One that only changes that much of its state still shares its batch.

Tests: `testing/drill/tests/workloads.rs`, with `testing/bugs/drills/large-turn-accepted-miss.toml` and `workloads/large-turn-in-company.toml`.

Cost: an undeclared large turn, and its actor's turns before it in that batch, may run twice.
