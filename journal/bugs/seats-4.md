# seats-4: a repeated `go-on-without` gave up the history that its node had just joined

Status: fixed

Found by the simulator's fuzzer of restores (`crates/sim/tests/contract/pasts.rs`), in 1 of 2,900 seeds, after the fix of [restores-2](restores-2.md). It was not tried on real processes, where the command stops sooner.

The operator named only wrong disks. One of those nodes gave way, and the present history was elected with it. The order was repeated before that history had served for a second. The other side then passed over the node and all that shared its seats, started, and a delivered stop was lost.

Cause: an order passes over a rival's whole side if the rival holds a seat by its own log. One that has just caught up does. The fix of restores-2 made that easier to reach, since a shard now starts beside more rivals.

Fix: a claim says whether its replica has recovered in this run. An order passes over such a node alone.

Test: `witnesses::an_order_that_is_repeated_does_not_give_up_the_history_that_its_node_has_joined`.

Cost: if processes of an abandoned history have run on, each must be named.
