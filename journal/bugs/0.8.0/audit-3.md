# audit-3: a command that had only expired was called superseded

Status: fixed

The audit's `false_supersession` found it, in 2 of 20 runs of its short fault test on busy cores. So that test was flaky.

A rule had permitted a command, and its leader died before the gateway had it. The shard then had no leader for two seconds. The actor was told `Missed(Superseded)`, though no stop, closing or new gateway had come. The command was rightly not handed over.

**Cause.** No closing withdraws a command that has expired, so a new leader voids those, in case a gateway's clock still lets them live. The gateway cannot tell that from a withdrawal. Earlier releases have the same code.

**Fix.** The leader logs `Expired` for a superseded command that has outlived its guard and was never withdrawn.

**Cost.** A permitted command that a stop superseded is called expired too, if its shard hears of that over 100 ms after its deadline and no rule of it has closed.

**Test.** `withdrawals::a_command_that_expires_while_its_shard_has_no_leader_is_not_called_superseded` in `crates/tidegate/tests/turns`. With the fix, 28 runs of the audit did not show it.
