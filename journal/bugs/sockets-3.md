# sockets-3: a few handlers that end the process end every node

Status: partly fixed

An outside test (a model) reported once, with no details, that a handler's exit ends or halts nodes. The ways in which a library might give up were then tried on three real nodes, beside 30 stops a second, with `testing/bugs/recovery/handlers-give-up.py`. Each figure is one run of 360 stops. A node was started again a second after it ended.

| Handlers | Before: deaths, and stops not delivered | After |
|---|---|---|
| One `process::exit` | 1, 0 | 1, 0 |
| One `exit`, after 40 ms of work | 1, 0 | 1, 0 |
| Ten `_exit` for one actor | 3 within a second, 33 | 1, 0 |
| Ten `process::exit` for one actor | 9, three at a time, 294 | 4, one at a time, 0 |
| One `exit` on each node | 3 within a second, 9 | 3, 3.3 s apart, 0 |
| One `process::exit` on each node | 3 together, 66 | 3, at least 3 s apart, 0 |
| Ten `abort` on each node | 0, 0 | not run again |

Cause: a node handed over and exited at once. The count that pauses repeated crashes is a leader's own, so each successor ran the next such message and exited too. A broadcast ended all three at the same moment.

Fix: an exit halts its thread, like an abort, and the node goes on. It restarts once no replica of its shards is out, and [in its turn](../../crates/proto/src/host/restarting.rs). So repeats reach one leader, which pauses them. Nodes that crashes have worn out take turns in the same way, where they could go together before.

| Option | Why not |
|---|---|
| Log a pause with the failure | It mends repeats in one shard, and not a broadcast. |
| Never restart | A library may have run its clean-up. And Rust lets only one thread exit, so the program could no longer end by itself. |
| Give each node a slot of the wall clock | Nodes need no time server, and one exit would wait for up to a whole round. |

The C library uses up a hook at each `exit`, so there are now 512. A second `process::exit` on one node never reaches a hook: Rust parks that thread. The turn is then one that hangs. It can run again after the handover, and end as `expired`. So does one whose thread ends by a raw system call, which cost no node and no stop.

Tests: `crashes::nodes_whose_handlers_all_exit_stop_one_at_a_time` in `crates/node/tests/cluster`, and the unit test of the turns.

Cost: a node runs for at least a quarter of a second after such a call, and for as long as a fellow replica is out.

Open: a node cannot wait after a fault, since its memory may be corrupt, nor for over 3 s after a crash or an exit on a thread that a handler has started. `pthread_exit` counts as a fault. Several such turns can still end several nodes together. Nothing confirmed is lost, and stops wait until two are back.

Test, expected to fail: `crashes::so_do_nodes_whose_handlers_all_fault`.
