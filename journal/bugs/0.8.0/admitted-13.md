# admitted-13: from a shard's 257th topic on, `retain` was ignored

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. A busy further topic pushed out all 100 moves, which had 30 days and 20 GB, within three seconds.

Cause: all further topics shared the cluster file's retention.

Fix: each `retain` pattern has a shared topic of its own. Further topics of one pattern still share its bytes. See [the decisions](../../topics-lose-nothing.md).

Cost: the leader logs its program's patterns whenever records leave the ring.

Tests: `no_record_within_its_retention_is_missing_and_no_reader_that_has_all_is_given_a_gap`.
