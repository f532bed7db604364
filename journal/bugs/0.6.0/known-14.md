# known-14: an actor was told of a success that it had not asked for

Status: limit. It is intended, and documented

Seen in [the record check](../../record-check-of-streams.md), just past the deadline. The guess is that it replaced an `Unconfirmed` that still waited. The check has allowed it since, on that guess alone.

That guess was nearly right. A report that only waits is never replaced: `Ledger::is_outdated` asks for a failed try. But if the actor's `outcome` fails at `Unconfirmed`, and the final report comes before a try has counted, the first is dropped, since it must not follow the final one. The only report that counts is then `Delivered`, which is true. On real processes of 0.7.0 that showed in 3 of 3 runs, and not without the failing handler.

To drop the final report too would leave an actor that has acted on the failed try, outside its state, with no word. To keep the order, the final report would wait behind a handler that may never succeed.

The manual says so. The record check should allow such a success only after a failed try at an `Unconfirmed` of the same send. Whether the first sighting had one is not known.
