# ledger-5: a shared watchdog raises its alarm for an actor that has retired

Status: fixed

Found by an outside test of the core (a model), by reading, and shown on real nodes in 4 of 4 runs. A `demand` is shared, with `key = "@target"`. A spawned actor takes a heartbeat and retires, and the watchdog later stops a crane. The manual says that retiring ends a demand with no alarm. It errs on the safe side.

Cause: nothing tells a rule's keeper of a retirement, and `is_orphan` leaves every shared cell alone. That is right for a key that another actor can still serve, but not for this one. By reading, a shared permit with that key and no time limit is never freed either.

Fix: a shard that clears away a retired actor asks the keepers to remove its cell in each shared rule whose every key is `"@target"`, except an interlock. The actor stays among those that are leaving until they have committed that, so the question outlasts both leaders with no new table. A keeper waits until the cell's pass is back, since the last turn may be a heartbeat itself.

To ask the actor's shard when the demand lapses was weighed too. That would delay every alarm by a round trip, and a dead shard's for good.

Tests: `farewells` in `crates/tidegate/tests/turns`, which kills either leader at four moments. `retiring_ends_a_shared_demand_that_only_that_actor_could_meet` in `crates/tidegate/tests/api/spawning.rs` was an expected failure before the fix.

Cost: a round trip and a commit for each such rule when an actor retires. The word takes up to about 60 ms to leave, and like a heartbeat it must reach the keeper before the limit.
