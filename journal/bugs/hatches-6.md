# hatches-6: one unheard leader made held commands expire for about a second

Status: fixed

Found by an independent test of the gateways (a model). The leader's followers reached both it and the gateway, and 7 of 12 trials lost 4 to 17 of 50 moves. Each was reported as expired. Script: `testing/bugs/hatches/unheard-idle-leader-loses-held-moves.py`.

Cause: since [doors-1](doors-1.md) the question goes through the followers, but the answer went only straight to the gateway until a detour was found.

Fix: confirmations and word of withdrawals go through all replicas, as the leader's other words to a gateway do.

Test: `shared_gate::a_leader_that_the_gateway_cannot_hear_confirms_through_its_followers` in `crates/tidegate/tests/turns`.

Cost: each answer reaches the gateway three times, so a question can bring nine.

Afterwards the script lost 0 of 300 moves, as did its control. With `--own` it lost 6 of 300. By reading, those had not reached the gateway yet: new commands from the unheard leader still wait for the detour.
