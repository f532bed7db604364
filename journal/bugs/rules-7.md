# rules-7: handlers that returned `Err` made other accepted messages run 20 times and miss

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** Of 3,000 messages to one actor, every other one failed. About 700 of the sound ones expired, and their handlers ran 24,000 to 30,000 times.

**Cause.** Each failure undid the actor's earlier turns in the batch, and only the failed one was removed, so the work was quadratic.

**Fix.** As in rules-13: after such a failure, as many turns as the batch had of that actor run one to a job. No turn runs more than twice for it.

**Test.** `crates/sim/tests/contract/handlers.rs`: `failures_make_no_sound_turn_run_again_and_again`.

**Cost.** Those turns each save the actor's state, which admission has not planned for. With a large state and frequent failures, accepted messages can still miss.

That rest is [streams-2](0.6.0/streams-2.md).
