# rules-21: a shard passes 100,000 living actors

Status: open

Found by an independent test of the rules (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise. Takes: two turns in one shard that spawn before either is logged.
- Seen: 2 of 2: 102,000 are spawned. Control (one turn after the other): the second is told that the shard is full.
- Cause: `leader/execute/batch.rs:270` counts only logged actors, not those of turns that are being logged or are provisional.

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/rules/spawn-passes-limit.py`.
