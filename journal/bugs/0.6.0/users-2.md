# users-2: an attach that timed out stopped the machine

Status: fixed

Found by an outside test as a new user (a model). An endpoint's first gateway gave up its attach in an outage of 0.7 s, and tried again. The crane was stopped until a resume, in 4 of 4 runs.

Cause: a gateway with no welcome guessed its epoch, and said that it left with a trip open, since it could not know what its predecessor owed.

Fix: a leave says only what the gateway knows: which attempts have ended, which was last welcomed, and whether a trip is open. The shard knows the rest, and passes on what an unwelcomed attachment had inherited.

An attach that times out can still have displaced a working gateway. No caller can know whether a request with no answer went through.

Test: `open_trips::an_attachment_that_is_given_up_before_its_welcome_costs_a_stop_only_if_one_was_owed` in `crates/sim/tests/contract`.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: a new form of the leave and its answer on the wire.
