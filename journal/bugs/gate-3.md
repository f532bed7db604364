# gate-3: a confirmation that overtook a lost welcome let an old move follow a stop

Status: fixed

Found by a reading of the code (a model), and shown in the simulator only. One shard stopped an endpoint while no gateway was attached. Its welcome to the next gateway was lost, and another shard's older move was handed over.

Cause: only the welcome tells of stops from before an attachment, but the shard's confirmation counted without it. That is what the fix of [tapes-2](tapes-2.md) left.

Fix: a gateway takes no confirmation from a shard that has not welcomed it.

Test: `shared_gate::a_confirmation_that_overtakes_a_lost_welcome_passes_no_older_move` in `crates/tidegate/tests/turns`. Its first version passed: a gateway that hears nothing at all is never taken on.

Cost: a held command waits for the welcome, which is asked for every 100 ms.
