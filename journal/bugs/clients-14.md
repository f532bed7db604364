# clients-14: `send` exited with 0 and dropped replies that counted as delivered

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** With a slow reader, an actor was told `Delivered` for 1,000 replies, of which 318 to 493 were printed.

**Cause.** A reply counts once it is in the sender's queue, and the thread that printed that queue was never joined.

**Fix.** `send` disconnects, so that no more are taken, and then prints the queue to its end. If a reply cannot be written it takes no further ones and fails.

**Test.** `crates/tidegate/tests/commands/calling.rs`: `send_prints_every_reply_that_counts_as_delivered`.

**Cost.** `send` ends only once its reader has taken every reply.
