# history-1: an actor's stop was dropped because its safety timer sent a heartbeat

Status: fixed

Found by an outside test of a record under load (a model). With no fault, an ordinary turn sent another crane a stop. Before that turn counted, a safety turn sent the same crane a heartbeat. The stop was `Missed(Superseded)`, no trip left, and the machine drove on.

Cause: an ordinary turn is ordered before the safety turns that it did not see, so all that it sent to their targets was given back. That keeps an old move from following a stop. It did not look at what it dropped.

Fix: the leader logs an ordinary turn's declared stops under an author of their own, which nothing overtakes. The log says so because a replica applies it without any rules. That covers broadcasts, aliases and turns that wait for a group's verdict. The turn's other messages to that target are still dropped.

| Option | Why not |
|---|---|
| Let every safety message by | An undeclared one may be a move, and the safety turn may have sent an undeclared stop. Only the file says which is which. |
| Keep the order by dropping the heartbeat | The stop may not exist yet, or belong to a group that aborts. And a safety turn's message may be a stop itself, which waits for nothing. |
| Drop the stop only for another stop | The two may differ in kind or key. A second stop is harmless. |

Test: `standing_stops::a_stop_leaves_though_a_safety_turn_has_overtaken_its_turn` in `crates/tidegate/tests/turns`, in nine ways. It failed before the fix. `testing/bugs/stops/overtaken-stop.py` runs in CI.

Cost: such a stop arrives after the safety turn's messages, also after a resume. The machine then stays stopped. The rules' swarm called that a breach of send order in 1 of 40 seeds, and now allows it for exactly these stops. Each send to an actor is compared with the list of stops.
