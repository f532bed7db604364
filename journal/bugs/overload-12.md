# overload-12: a flood of more than a node can read leaves next to nothing on time

Status: open

Found by the project's own drills, in virtual time. One client floods a slow node with control messages of 1,000 bytes and 50 ms. The node delivers 30,000 a second with none refused. Offered 60,000 it delivers 228, and 25 of 28 stops are on time. Offered 300,000 it delivers none, and 3 of 28 stops are on time.

[A patch that refuses stale runs](../stale-frames.md) makes that 14,000 with 26 stops, and none with 1. It has the tests, and is not applied.

A flood whose cost is in its handlers does no such harm: at ten times the capacity for turns of 50 µs, 95% of that capacity and every stop were on time.

What is left with the patch was not traced. By reading, a control stream's window of 4 MiB lets the sender queue more than the node can read within the deadline, and only `overloaded` narrows the sender's throttle, while these messages are refused as `expired` or `deadline_too_short`. The stops come from the flooding client, whose own thread may be full too.
