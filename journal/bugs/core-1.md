# core-1: a move outlived an interlock that closed and opened again during its turn

Status: fixed

Found by an independent test of the core (a model). It was handed over 51 to 67 ms after the halt. See `testing/bugs/core/command-survives-brief-stop.py`.

Cause: a command gets its guard when its turn comes back, so the closing found nothing to withdraw.

Fix: the leader remembers for 10 s when safety turns closed each cell, and withdraws the commands of a turn that began before that. A running turn ends with its leader, so nothing is logged for this.

Test: `withdrawals::a_rule_that_closes_and_opens_again_during_a_turn_withdraws_its_command`.

Cost: none.
