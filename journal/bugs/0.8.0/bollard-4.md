# bollard-4: repeats of one stop by `tidegate send` pushed another holder's stop out of every witness

Status: fixed

An outside test (a model) found it on real processes. A shard had no quorum, and the gateway was away. One key stopped once for holder `a`, and then over 64 times for `b`, each time from a new process. `a` got no turn and no row, and `b`'s resume moved the machine. It came with the fix of [late-3](late-3.md).

**Cause.** A witness kept a like stop for each sender, counted each among its 64, and gave up the oldest.

**Fix.** It first gives up one that has a later one with the same fields, and hands that its time.

**Cost.** Beyond 64, such a stop fences off no earlier message of its own sender, unless that sender repeats it.

**Test.** `carried_stops::one_stop_from_many_senders_pushes_no_other_out_of_a_witness`.

The find's script and its control then passed once each on real processes.
