# gate-4: a gateway that was paused twice in a row handed over a command 800 ms after it was withdrawn

Status: fixed

Found by a reading of the code (a model), and shown in the simulator only.

Cause: two late confirmations in a row passed for a slow disk, so their delay was added to the 100 ms. They had only lain unread.

Fix: while commands wait, the gateway wakes every 25 ms. It takes the time by which it has overslept off each confirmation's delay. A pause of under 30 ms can go unseen.

Test: `withdrawals::two_pauses_of_a_gateway_do_not_pass_for_slow_confirmations` in `crates/tidegate/tests/turns`. `slow_disks_only_delay_a_held_command` guards the other side.

Cost: a gateway that is always stalled for 100 ms between its question and the answer hands over no command that has waited.
