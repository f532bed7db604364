# connectors-3: `send` had part of a long file refused on a busy machine

Status: partly fixed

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

Still open: [the outside script](../../outside-scripts-of-0.8.0.md#scripts), with three nodes and four busy loops on two cores, failed 4 of 12 runs on 5e8e785c and 3 of 12 on 3b62c6db. Where lines were counted, 7 to 106 of 150 were refused, with nearly all of their 20 s left. The refusals are true, and the other lines were delivered. `explain` names the log's room.

By reading, two causes give that answer with no wait: a follower that has much to fetch (`followers_afford`), and commits that halt (`link_share::is_lost_on`). They were not told apart. No test is expected to fail, but `test_a_long_file_of_large_messages_is_paced_and_not_refused` in `python/tests` may on a busy host.
