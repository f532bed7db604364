# cleat-5: a sender that repeated its stops of a dynamic set kept only 32 different ones

Status: fixed

An outside test (a model) found it in 48287d8d on real processes, in 2 of 2 runs. One program served 40 buttons, was cut off, and sent each stop twice. The first 8 holders had no turn and no row.

**Cause.** Since [berth-2](berth-2.md) a sender kept the first and the latest copy, and counted both among its 64.

**Fix.** That of [late-4](late-4.md), which keeps one copy again.

**Cost.** None.

**Test.** `carried_stops::a_sender_keeps_as_many_different_stops_if_it_repeats_each`. It was written after the fix.
