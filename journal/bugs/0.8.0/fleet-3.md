# fleet-3: a button's delivered stop skipped a new machine, and another button's resume started it

Status: fixed

An outside test showed it in 4 of 4 runs. The stop reached the new machine's shard just before its birth, and the old members only after it.

**Cause.** The shard refused the stop as `NoSuchTarget`, and forgot it. At its birth the machine asked the old members, who did not have it yet.

**Fix.** The leader [writes the row](../../carried-stops.md) of a trip's stop for an actor that is unborn, and gives it the turn at its birth.

**Cost.** This covers trips. A new machine that takes other stops too starts under a machine hold, as before.

**Test.** `a_stop_that_reaches_a_machine_before_its_birth_and_the_others_after_it_keeps_its_holder`, in `turns/growing/holders.rs`.
