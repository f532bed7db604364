# connectors-3: `send` had part of a long file refused on a busy machine

Status: fixed

Found by CI, and by an outside test of the connectors (a model). Of 150 lines of 1 MB with 20 s each, up to 98 were refused as `overloaded`.

Cause: a sync stalled, so the snapshot that frees the log was late, and the leader refused for want of room in the log. Each refusal came at once and let the next line in, so a short stall used up the file.

Fix, taken from [the work that failed CI](../../refused-work.md): while a shard's disks are only behind, a normal or bulk message waits in its stream for up to half of its time, and for at most 15 s. Followers say whether they lack space, which waiting would not mend. A payload that is in the log already is not refused for the room that it took.

| Option | Why not |
|---|---|
| A smaller file in the test | Users' disks stall too. |
| `send` repeats a refused line | Later lines have left by then, so it breaks send order. |
| More slack in the log | It only moves the limit. |

Test: `room::a_burst_with_time_left_waits_for_disks_that_are_behind` in `crates/sim/tests/contract`, which failed on 0.6.0. The test after it holds the refusals that must stay.

Cost: a sender hears of a disk that stays behind later than it did.
