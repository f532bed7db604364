# operator-13: the upgrade from 0.3.0 opened a closed interlock in a large shard

Status: fixed

An independent test of the operator's tools (a model) found it (`testing/bugs/operator/upgrade-opens-interlock.py`).

The rules were checked against the shards that a node reads at once. A planning shard over 4 MiB is only an outline then. It is now checked when it has been read, and the node refuses to start, or stops before that shard serves.

The test is `an_upgrade_is_refused_if_its_rules_would_open_a_stored_interlock`. The fix costs nothing.
