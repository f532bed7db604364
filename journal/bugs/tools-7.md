# tools-7: an appended shard ignores a closed shared interlock that has left the file

Status: fixed

Found by an independent test of the operator's tools (a model). Test: `testing/bugs/tools/appended-shard-passes-old-interlock.py`.

Cause: a shard knows such a rule only from its own pages, and a new shard has none, so it asks the keeper for no pass.

A fix was tried, and left out. A new shard asked one with a lower number for its pages, and took no ordinary work until it had logged them. Its own three tests in the simulator passed. But a shard in a new zone cannot tell its first start from the cluster's, so every such shard had to wait for an older one. Two tests of new keepers in `edited_sets` then failed, and one drill of a node that loses its core, which was not traced. Three more tests took the links between zones for unopened. There was no time left to settle those.

Fixed in 0.6.0: older nodes [brief a new shard's nodes](../safe-starts.md#empty-zones-and-appended-shards) before its first election. A new zone that reaches no older node cannot know, and obeys the rule once it does. Tests: `rule_edits::an_appended_shard_obeys_a_shared_interlock_that_outlives_its_file` and the two after it, in `crates/tidegate/tests/api`.
