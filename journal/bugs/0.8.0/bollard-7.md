# bollard-7: a late stop that a witness carries misses a machine that has just been added

Status: open

An outside test (a model) found it on real processes. It is a second case of [late-2](late-2.md).

A button stops a fixed set, reaches only a cut-off replica, and ends. It is told `Unconfirmed`. `apply` adds a machine to the set, and the cut heals. The old members then have the button's row. The new one has only its default stop, so another button's resume moves it. By reading, an actor's late broadcast has the same gap.

**Cause.** Only a running client passes a late stop on to the members that it lacked. A leader logs it for its one actor.

**No fix has been tried.** A leader that logs a late stop of a fixed set, from before its last fence, could owe that row to the shards with newer members, as a primary owner spreads a dynamic set's.

**Test.** `growing::leases::a_late_stop_that_only_a_witness_has_reaches_a_new_member` is expected to fail.
