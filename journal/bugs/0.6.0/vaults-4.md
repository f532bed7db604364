# vaults-4: after a loss, a shard's first stop to another shard is refused

Status: fixed

Found by an outside test of restores and accepted losses (a model). A minute after `go-on-without --accept-loss`, an actor's stop was `Refused(Restored)`, and its target drove.

Cause: the shard numbers each stream from where its log ends. Only the receipt of a real message showed that those numbers were taken.

Fix: a shard that has gone back [tells every other shard](../../continuity.md#telling-the-other-shards), and its streams skip to where the answers say.

That left a message that is sent before its receiver has answered. That takes a round trip for the nearest shards and keepers, 5 s for the last of 400, and as long as a cut lasts.

A stop that is refused so is now raised again as an alarm, which is tried until it counts, and its sender is told `Unconfirmed`. Stops may run twice, so that is safe. Any other message keeps the refusal, which is true and tells the sender why: a late repeat could undo what has come since. So does a stop in a group, which may not run alone.

Tests in `crates/sim/tests/contract/restore.rs`: `a_sender_that_knows_of_its_loss_says_so_and_has_no_message_refused` and the one after it. In `crates/tidegate/tests/turns`: `restarts::a_stop_that_finds_its_number_taken_after_a_loss_still_counts`.

Cost: after a restore, two words and a log entry on each side for each pair of shards, and the sessions that those need.
