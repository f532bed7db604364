# recovery-11: replies to a C client were `Delivered`, though C cannot read them

Status: fixed

**Found by** an independent test of recovery (a model).

**How it showed.** An actor was told `Delivered` for 10 of 10 replies to a C client.

**Cause.** They went into the queue of the Rust sender inside the library, which nothing reads.

**Fix.** The library closes that queue as it connects. Replies then wait until they expire, and their actor is told that they missed.

**Test.** `crates/tidegate/tests/commands/calling.rs`: `replies_to_a_binding_that_cannot_read_them_are_missed`.

**Cost.** Such an actor hears at the reply's deadline, not at once.
