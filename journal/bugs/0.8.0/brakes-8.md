# brakes-8: a default stop closed no rule that named the stop's sender

Status: fixed

An outside test showed it in 9 of 9 runs. A rule's `after` or `revoked_by` had a `from` with only actors. A stop tripped but had no turn, or the gateway crashed. The machine then drove with no resume.

**Cause.** A default stop has a client's address, so it matched only a `from` that had `@client`.

**Fix.** A stop [with no sender](../../carried-stops.md) matches every `from` of a pattern that closes a rule. A stop that only tripped now keeps its sender anyway.

**Cost.** A default stop also closes rules that were meant for one sender's stops.

**Test.** `a_default_stop_closes_a_rule_that_names_the_stops_sender`, in `turns/carried_stops.rs`.
