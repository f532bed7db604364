# brakes-9: a command was handed over seconds after its rule had closed

Status: fixed

Found by an independent test of the gateways (a model), and by others as rules-3, record-4 and zones-3. A command that waited in its gateway, for its release or for a busy program, was handed over whatever its rule did meanwhile. See `testing/bugs/brakes/held-command-outlives-rule.py`, `testing/bugs/rules/command-outlives-closed-rule.py`, `testing/bugs/record/command_after_interlock_closed.py`, `testing/bugs/zones/queued-command-outlives-rule.py`.

Cause: a withdrawal only blanked later copies, and nothing told the gateway. Besides, a revocation whose key could not be read closed a cell on which no command rested.

Fix: the leader tells the gateway what is withdrawn. Since that word can be lost, a gateway hands over a command that is over 100 ms old only within 100 ms of a confirmation, which names all that is withdrawn and leaves after a commit. Commands under a `requires` now also rest on the cell of unreadable keys.

Keeping held commands in the node was considered and not built: it does not reach one that waits for a busy program.

Test: `withdrawals::*` in `crates/tidegate/tests/turns`, `hand_overs::a_held_drive_is_released_on_time_and_a_slow_disk_only_delays_it`.

Cost: two new words on the wire. While commands wait in a gateway, its shard commits an empty change up to 40 times a second. A held command waits while its gateway has no leader with a quorum. A gateway that cannot hear can still hand one over up to 100 ms after the closing: only a closing that waits for gateways could end that.
