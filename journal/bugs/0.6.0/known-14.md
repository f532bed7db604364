# known-14: an actor was told of a success that it had not asked for

Status: open

Seen in [the record check](../../record-check-of-streams.md), just past the deadline. The guess is that it replaced an `Unconfirmed` that still waited. The check has allowed it since, on that guess alone.

It was never reproduced, and has no test. No fix was tried.
