# zones-5: a key that reads and names a target could not read a shard that had moved

Status: fixed

Found by an independent test of zones and rules (a model). `inspect` and `history` blamed a healthy shard. See `testing/bugs/zones/reader-cannot-find-moved-shard.py`.

Cause: an inquiry went only to the known replicas.

Fix: one that is unanswered searches for its shard.

Test: `finding::a_reader_finds_a_shard_that_its_key_does_not_name`.

Cost: none.
