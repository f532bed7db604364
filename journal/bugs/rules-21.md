# rules-21: a shard passes 100,000 living actors

Status: fixed

Found by an independent test of the rules (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise. Takes: two turns in one shard that spawn before either is logged.
- Seen: 2 of 2: 102,000 are spawned. Control (one turn after the other): the second is told that the shard is full.
- Cause: `leader/execute/batch.rs:270` counts only logged actors, not those of turns that are being logged or are provisional.

Fix: when a batch that spawned returns, the room is counted again, with the spawns of provisional turns and of those that are being logged in pieces (`crates/proto/src/leader/execute/spawns.rs`). If it has gone, the turns that spawned vanish, and their next run is told that the shard is full.

Tests: `spawning::*` in `crates/sim/tests/contract`, and `testing/bugs/rules/spawn-passes-limit.py`.

Cost: near the limit a turn can run twice, and can be told `Full` for spawns of a group that later aborts.
