# brakes-15: `check` passed a watchdog whose stop a trip forbids

Status: fixed

**Found by** an independent test of the brakes (a model).

**How it showed.** `check` said that the stop is sent. At the silence it was refused as forbidden, and the machine never braked.

**Cause.** An endpoint with a trip takes commands from its own actor alone. `check` tested only whether the sender's shard may send there.

**Fix.** `check` rejects such a file, and names the actor to which the alarm should go. Through that actor the stop also sets the latch.

**Test.** `crates/rules/tests/rules/trips.rs`: `an_alarm_that_a_trip_would_forbid_is_refused`.

**Cost.** No node starts on such a file until it is mended.
