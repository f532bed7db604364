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

That was not all. [The outside script](../../outside-scripts-of-0.8.0.md#scripts), with three nodes and four busy loops on two cores, failed 4 of 12 runs on 5e8e785c and 3 of 12 on 3b62c6db. Where lines were counted, 7 to 106 of 150 were refused, with nearly all of their 20 s left. The refusals are true, and the other lines were delivered. `explain` names the log's room.

Two more causes gave that answer with no wait, and both are shown in virtual time:

- A follower that had much to fetch counted as a shortage that lasts. But a pause is just what lets it catch up. On two busy cores a traced build met this state twice in 20 files, for bulk.
- After five halts of a commit, losses left the log under 4 KiB, and a burst was refused though losses are forgotten 350 ms after the last. A payload that was in the log already was refused for that too.

A burst now waits for both, as it does for disks: for up to half of its time. Tests: `room::so_it_does_for_a_follower_that_has_much_to_fetch` and `room::so_it_does_for_losses_to_end`, which both fail without the change.

Not shown: that these were the causes of CI's failures. On the machine of this fix the script's load passed 24 of 24 files on 0.8.0.
