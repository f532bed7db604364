# swaps-1: under steady load, `drain` and `replace` never ended if the follower that stays had the slower disk

Status: fixed

Found by an independent test of the fixes to changes of seats (a model). The fix of [chores-1](chores-1.md) caused it. With syncs that took 30 ms more, a drain that had taken 1.5 s timed out. Script: `testing/bugs/swaps/slow-follower-blocks-a-move.py`.

Cause: a follower is in step if it has synced what was committed at the last review, 100 ms ago. The leader now decided at the answer to its hail, just after that mark had been raised.

Fix: the review decides which changes may be made, and the answer only shows that the follower is alive.

Test: `moves::a_move_ends_under_load_though_the_follower_that_stays_has_the_slower_disk` in `crates/sim/tests/contract`.

Cost: none known.
