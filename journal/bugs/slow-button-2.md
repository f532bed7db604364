# slow-button-2: `send` holds a stop for half a second once a shard's first three nodes are retired

Status: fixed

Found by the script of [earlier-4](0.6.0/earlier-4.md), as it was written for 0.6.0. In a zone of six nodes, the three of a crane's shard are replaced, stopped and retired. A new `tidegate send` with a button's key then sent its stop after about 0.51 s, in both of two tries. The stop was delivered, and the command printed `late_ms` and exited with 1. By reading, 0.7.0 waited as long and reported success.

Cause: a new client first looked for a shard beyond its known nodes after half a second, and listed the nodes that it keeps in touch with only that often. `send` rightly waited for that.

Fix: while one of those nodes is retired, the client asks the shard's whole zone at once, and lists its nodes on every tick.

Test: `finding::a_new_button_does_not_wait_for_nodes_that_are_retired` in `crates/sim/tests/contract` wants the button ready within 25 ms, and fails without the fix. A client whose file is so old that it lacks the marks still takes half a second.
