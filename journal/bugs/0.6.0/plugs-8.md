# plugs-8: a client's unanswered safety messages kept its stop from the last replica

Status: fixed

Found by an outside test of the clients (a model). With two nodes dead, a stop behind 800 safety messages of 7 kB tripped nothing.

Cause: a safety stream has a window of 4 MiB, which only a leader's answers open. A repeat also had only the oldest 24 KiB, so a stop behind four such messages was never repeated.

Fix: after eight repeats with no answer, what is in flight no longer counts against a safety stream's window. For the repeats, see [routes-5](routes-5.md).

Test: `repeated_stops::a_stop_trips_behind_any_amount_of_unanswered_safety_messages` in `crates/sim/tests/contract`.

Cost: more safety traffic goes to a shard that is down.
