# ledger-5: a shared watchdog raises its alarm for an actor that has retired

Status: open

Found by an outside test of the core (a model), by reading, and shown on real nodes in 4 of 4 runs. A `demand` is shared, with `key = "@target"`. A spawned actor takes a heartbeat and retires, and the watchdog later stops a crane. The manual says that retiring ends a demand with no alarm. It errs on the safe side.

Cause: nothing tells a rule's keeper of a retirement, and `is_orphan` leaves every shared cell alone. That is right for a key that another actor can still serve, but not for this one. By reading, a shared permit with that key and no time limit is never freed either.

No fix was tried. It needs a word to the keeper that outlasts both shards' leaders.

Test, expected to fail: `retiring_ends_a_shared_demand_that_only_that_actor_could_meet` in `crates/tidegate/tests/api/spawning.rs`.
