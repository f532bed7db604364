# dates-3: a heartbeat ends a declared ordinary stop that waits at its target

Status: fixed

Found by an outside test of the fixes for stops (a model). The stop waits behind a long turn, and its sender's next safety message has it reported as superseded. It is the rest of [history-1](history-1.md).

Cause: `make_way` in `leader/admission/stops.rs` does not ask whether a message is a declared stop.

Fix: no safety message supersedes a declared stop, whether that waits for its actor, its release or its group, is fenced off with a backlog, or has yet to arrive. It keeps its own deadline, and runs afterwards. A kind that can also open a rule is still ended, as [dates-1](dates-1.md) demands.

| Option | Why not |
|---|---|
| The heartbeat waits, or is missed | A safety message that the file does not name may be a stop itself, and a stop waits for no other sender's turn. |
| Let a resume supersede the stop | The two may differ in key. |
| Let a resume pass it too | It would be called delivered, and then be undone. So it is superseded, if the stop has arrived and only waits for its turn. |

Test: the first three of `standing_stops::ordinary` in `crates/tidegate/tests/turns`. `testing/bugs/stops/ordinary-stops.py` runs in CI.

Runs: its script and the control passed on real nodes, once each.

Cost: such a stop is an exception to send order. If it was held or still on its way, it also runs after its sender's resume, and the machine stays stopped.
