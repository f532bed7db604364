# tools-7: an appended shard ignores a closed shared interlock that has left the file

Status: open

Found by an independent test of the operator's tools (a model). Test, expected to fail: `testing/bugs/tools/appended-shard-passes-old-interlock.py`.

Cause: a shard knows such a rule only from its own pages, and a new shard has none, so it asks the keeper for no pass.

No fix was tried, for lack of time. A new shard would have to get the other shards' pages before its first turn. Until then, append no actors while `status` shows `interlock_outlives_file`.
