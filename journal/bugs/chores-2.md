# chores-2: a shard that a move had halted was said to serve, and no command ended the halt

Status: fixed

Found by an independent test of the operator's procedures (a model). After [chores-1](chores-1.md), `status` and `/ready` said that the shard served, and `go-on-without` that no shard waited.

Cause: only a replica that had restarted, or half of a pair, knew that it waited for a node.

Fix: a leader whose logged seats cannot commit names the silent member, and so does a replica that is catching up with no leader (`Replica::depends_on`). On the order, a replica that does not lead starts over as after a restart. It then gives the seat away in the usual way, so the protocol has no new step. The command takes a drained node if there is no other spare.

Tests: `moves::a_shard_that_one_death_halts_during_a_move_names_that_node_and_goes_on_without_it_on_an_order` in `crates/sim/tests/contract`, which fails without the fix, and `testing/bugs/chores/halted-shard-is-said-to-serve.py`. With `--restart` that script found a halt, `status` named the node, and `go-on-without` ended it.
