# callers-3: `explain` denied failures that had just happened

Status: fixed

Found by an outside test of clients and connectors (a model).

| Case | Cause | Fix |
|---|---|---|
| A command or reply that failed at its client | Only a target's shard noted failures, and a client is none. | The sender's leader notes them as it settles them. |
| `--kind` of a command | It was noted under its wrapper's kind. | Every route has the kind as it was written. |
| A key for a changing set | It was taken to have no members. | A failure records its target's memberships at that time. |

A run of unconfirmed sends was also noted under its first message alone; the last 16 now have their own entries. A safety turn's reply that fails is listed but not counted, since alerts would take it for a failed stop.

Three leads of the same test were mended by reading, and have no test: `explain` blamed "the target's shard" for a dead gateway; `send --braked` said "not delivered" of a delivered stop; and `inspect` said "no living actor" on the word of a replica that may be behind.

Tests: `observing::a_command_that_fails_at_its_gateway_is_listed_under_its_own_kind` in `crates/sim/tests/contract`, and `test_a_key_for_a_changing_set_sees_the_failures_at_its_members_alone` in `python/tests/test_history.py`.

Runs: both fail without the fix. The outside script passes on real processes.

Cost: the counts of ordinary failures now include commands and replies.
