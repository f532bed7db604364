# timers-2: an actor whose `Drop` panicked ended its node, and then the next leader's

Status: fixed

Found by an independent test of timers and alarms (a model). In timers-10 a slow `Drop` stopped each leader's whole node in turn. Scripts: `testing/bugs/timers/panic-in-drop-ends-nodes.py`, `testing/bugs/timers/slow-drop-stalls-nodes.py`.

Cause: the node's own thread dropped decoded actors, with no guard: at a retirement, with a turn that did not count, and with a deposed leader.

Fix: a decoded body or latch passes itself to another thread when it is dropped, so no place in the protocol runs that code. There is one such thread for each type, and it catches panics.

Test: `crates/tidegate/tests/api/dropping.rs`.

Cost: a thread for each type of state that has been dropped. `Drop` runs later, and not at all if the process exits first. One that never returns keeps the memory of later copies of its type, and one that aborts still ends the process.
