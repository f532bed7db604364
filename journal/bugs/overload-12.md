# overload-12: a flood of more than a node can read leaves next to nothing on time

Status: fixed

Found by the project's own drills, in virtual time. One client floods a slow node with control messages of 1,000 bytes and 50 ms. The node delivers 30,000 a second with none refused. Offered 60,000 it delivers 228, and 25 of 28 stops are on time. Offered 300,000 it delivers none, and 3 of 28 stops are on time.

A flood whose cost is in its handlers did no such harm: at ten times the capacity for turns of 50 µs, 95% of that capacity and every stop were on time.

Cause: a control stream's window of 4 MiB let its sender queue more than the node could read within the deadline. Only `overloaded` slowed a sender, and these messages were refused as `expired` or `deadline_too_short`. The client's own steps grew as long, and held up its stops.

Fix: [credit](../floods.md), and a client sends in slices.

Test: `flood::a_node_that_one_client_floods_keeps_its_rate_and_every_stop` and the three after it, in `testing/drill/tests/simulated`.
