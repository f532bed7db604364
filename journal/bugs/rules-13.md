# rules-13: a failure was decided by, and showed, a turn that never counted

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** `first` took a place, and `second`, in the same batch, failed with "already taken by first". `first` then missed its deadline, so nobody had the place.

**Cause.** A failure undoes all of its actor's turns in the batch, since the state may be half changed. The failure itself was logged all the same.

**Fix.** A turn that fails behind others of its actor counts as not run. That actor's turns of the batch are then run one to a job, so a failure is only ever logged on a state that is in the log.

**Test.** `crates/sim/tests/contract/handlers.rs`: `no_failure_rests_on_a_turn_that_it_undoes`.

**Cost.** Such a failing handler runs twice. A crash that halts its thread is still blamed at once, since running it again could end the node.
