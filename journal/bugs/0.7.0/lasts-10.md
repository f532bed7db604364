# lasts-10: a slow turn's safety move outlived another actor's stop

Status: fixed

Found by `swarm_of_stops`, in seed 7002442, the only one of its first 3,000 that failed. A slow turn sent a move at `safety` to a shared endpoint. Another shard's actor had been stopped during that turn, and the move was handed over 127 ms after that stop was delivered.

Cause: the fix of [lasts-5](lasts-5.md) counted a safety command's 100 ms from the end of its turn. That is enough for the actor's own stops, which bar a running turn in the shard. Another actor's stop is known only to the gateway.

Fix: the time counts from the turn's start, as for ordinary commands.

Test: `swarm_of_stops::cases::a_slow_turns_safety_move_waits_for_every_shard_that_may_have_stopped_it` in `crates/tidegate/tests/turns`.

Cost: what a turn of over 100 ms sends at `safety` waits for one confirmation, unless that turn is a stop.
