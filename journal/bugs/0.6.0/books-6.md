# books-6: a heartbeat's command ended an ordinary stop's brake

Status: partly fixed

Suspected by an outside check of clients' records (a model), from reading. In the simulator the first try showed it: the stop counted, and its gateway got only the heartbeat.

Cause: an ordinary stop's commands were ordinary unless they were sent at `safety`. Any safety command ends those: as the turn is logged, in the stream, or at the gateway.

Fix: the commands of a declared stop's turn are safety commands, whichever handler it has. So the gateway gets each, or is told to go safe.

| Other options | Why not |
|---|---|
| Exempt them where the turn is logged. | The stream and the gateway would still drop them, also for another actor's command. |
| Hand over the command itself after one that overtook it. | Not all that a stop sends need brake, and the other may be an emergency stop's. |

Tests: `standing_stops::uncounted::a_heartbeat_at_any_moment_leaves_the_machine_braked` in `crates/tidegate/tests/turns`, with 100 moments each for the actor's own heartbeat and another's. It fails without the fix. On real processes: `testing/bugs/stops/uncounted-stops.py --heartbeat`.

Cost: those commands now supersede older ones, and become "go safe" if they are late. As in a safety turn, one with a release or of over 8 KiB stays ordinary, and [can still be ended](windows-1.md), so `nor_does_a_later_heartbeat` is expected to fail.
