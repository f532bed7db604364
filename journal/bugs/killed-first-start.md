# killed-first-start: a first start of 0.4.0 that was killed made the upgraded cluster wait for ever

Status: fixed

An independent test of procedures (a model) saw it three times, and left it as a lead with no script. A first start of 0.4.0 was killed before it had made its segments. Under 0.5.0 all shards then waited for data that never was.

Cause: 0.4.0 wrote `identity.toml` before anything else. The upgrade took an identity with no `planning/` segments for a directory that had lost its register.

Fix: a directory of an earlier release counts so only if it has a shard's file, or a segment with records. One with neither is as good as an empty disk.

Test: `an_earlier_release_s_first_start_that_was_killed_is_told_from_a_lost_register` in `crates/store/tests/real_disk.rs`.

Cost: a directory of an earlier release that has lost both pools is now taken for an empty one, which a shard tolerates alike.
