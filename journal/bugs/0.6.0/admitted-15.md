# admitted-15: a permit is lost to another key's revocation

Status: limit, for messages and shared rules. Fixed for timers under a rule on their own actor

Found by an outside test of admitted bugs (a model). Its report blames a later safety message, though none was sent.

Cause: in `rules/dates.rs`, a revocation counts for every key after a minute.

A message can be on its way for a day, and a timer can fail for any time. To be exact, a shard would keep every key that it has revoked: 86 million in a day, at 1,000 a second. To forget one and let the permit by could move a machine. So no fix is whole.

A shard now keeps a date for as long as it can afford: a minute if it has 16,384 cells, 16 minutes if it has 1,000, and a day if it has 11. At one revocation a second, that settles at about 1,000 cells. The report no longer blames a safety message alone.

Dropped dates in 65,536 bins would make the loss rare, at about 10 MB for a shard. That was not built, since it is not exact either.

A timer that keeps failing is judged at each try, at most 10 s apart, and a key's date lasts at least a minute. So every 15 s the leader logs that no closing has superseded it yet. Forgotten revocations from before that note no longer count against it. The note is made only while every ended turn of its actor is in the log. The first design moved the timer's own date forward instead. That date is also compared with stops, with a keeper's dates that the shard cannot see, and with later rules, and it names the timer's plan. So the note excuses it from forgotten keys and nothing else.

A message on its way is known to no shard, and a keeper does not see the tries of a timer that it has no claim from. For those the argument above holds. They are now `Missed(PastUnknown)`, with the rule's name, where they were `Superseded` by a closing that may have been of another key.

Tests, in `decided` in `crates/tidegate/tests/turns`: `nor_beside_thousands_of_revoked_keys`, which was an expected failure, `a_revocation_whose_key_is_forgotten_counts_for_every_key` and `a_message_that_was_on_its_way_while_keys_were_forgotten_is_told_that_the_past_is_unknown`.

Cost: up to 16,384 more cells in a shard, each logged again whenever its age has doubled.
