# bollard-3: a `--latest` reader with a cursor misses a retired actor's last record, if that shard had no record at its last poll

Status: fixed

An outside test (a model) found it as a second case of [latest-1](latest-1.md), before 0.9.0 was released.

**Cause.** A reader counted as new, and so was spared retired actors, wherever its place was a shard's start. A cursor has that place in an empty shard, and in one that `apply` has added.

**Fix.** Only a reader with no cursor is new, and only to the shards that it finds at its start.

**Test.** `testing/bugs/run.py bollard-3`.
