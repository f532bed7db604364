# vaults-4: after a loss, a shard's first stop to another shard is refused

Status: partly fixed

Found by an outside test of restores and accepted losses (a model). A minute after `go-on-without --accept-loss`, an actor's stop was `Refused(Restored)`, and its target drove.

Cause: the shard numbers each stream from where its log ends. Only the receipt of a real message showed that those numbers were taken.

Fix: a shard that has gone back [tells every other shard](../../continuity.md#telling-the-other-shards), and its streams skip to where the answers say.

Left: a message that is sent before its receiver has answered. That takes a round trip for the nearest shards and keepers, 5 s for the last of 400, and as long as a cut lasts. A client that ran on is not asked either. The sender is told of each such refusal.

Tests in `crates/sim/tests/contract/restore.rs`: `a_sender_that_knows_of_its_loss_says_so_and_has_no_message_refused`, which failed before, and `nor_one_that_it_sends_before_the_receiver_has_answered`, which is expected to fail.

Cost: after a restore, two words and a log entry on each side for each pair of shards, and the sessions that those need.
