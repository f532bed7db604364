# Auditing booked groups and admission

[The audit](../docs/internals/audit.md#results) sums up the runs of 7d97818. This note has the earlier runs, what they led to, and then [each of those](#the-runs-of-7d97818). All ran on one busy 32-core machine.

## With faults

| commit | runs | faults | deliveries | verdict |
|---|---|---|---|---|
| 6887e61 | 7 | 497 | 689,259 | kept |
| 8a1dee2 | 5 | 333 | 362,007 | kept |
| 901f3f5, a03e2af, 71909a1 | 11, and one with `--calm` | 531 | 1,372,044 | one broke `false_outcome` |

In that one, at 901f3f5, a client was told `Accepted` and then `Refused(GroupAborted)`. A rule had gathered its message into a group, whose failure was filed as a refusal. Commit 7772822 fixed it.

## With `--orderly`

| commit | nodes | accepted | missed, with no excuse | excused | takeovers |
|---|---|---|---|---|---|
| 6887e61 | | 36,797 | 7 | 10 | |
| 8a1dee2 | | 34,742 | 0 | 85 | |
| 901f3f5 | 4 | 16,431 | 0 | 2 | 10 |
| a03e2af | 4 | 37,557 | 0 | 8 | 27 |
| a03e2af | 8 | 37,130 | 1 | 6 | 16 |
| a03e2af, `--flood 0` | 4 | 38,643 | 0 | 0 | 0 |
| 71909a1 | 4 | 38,255 | 0 | 1 | 13 |
| 71909a1 | 8 | 37,363 | 0 | 37 | 50 |
| 71909a1 | 4 | 36,775 | 1 | 3 | 25 |
| 71909a1 | 4 | 37,164 | 0 | 5 | 24 |

**The excuse hid a fault.** The first run at a03e2af was judged kept. Six of its eight excused misses were groups that shared one actor, which a flood had reached in the same half second. No stall in their windows was over 13 ms, but short ones add up to 20 ms in any long window on a busy machine. Commit 1051b3c keeps a booking against such a flood. The verdict now counts those excuses apart. It does not call them broken, since a full plan can really miss by a sum of short stalls.

**Floods depose live leaders.** In one run at 71909a1, 14 of 25 takeovers came 26 to 60 ms after a burst of 3,800 to 9,500 small messages began. The old leader learned of it up to 33 ms later, though its threads had hardly waited for a core. A guess, not traced: its own thread takes in the whole burst before it speaks to its followers. Misses at such takeovers remain.

## The runs of 7d97818

These are all the runs of commit 7d97818, whose judge excused a miss for any 20 ms that any node lost. Each is `audit run --seconds 100` with the options shown, three at a time on one shared 32-core machine with a load average of 15 to 40. The data was on a tmpfs unless a disk is named. Nothing here measures speed.

### With faults

Sixteen runs had 856 faults, of all 24 kinds, and 1,664,876 deliveries. Of 1,916,799 reports, 1,617 were late and excused, since their client was not running.

| options | faults | deliveries | verdict |
|---|---|---|---|
| `--seed 1` | 49 | 146,147 | kept |
| `--seed 2` | 46 | 109,585 | kept |
| `--seed 3`, on a disk | 54 | 128,371 | kept |
| `--seed 4 --nodes 6 --faults exile` | 3 | 154,877 | kept |
| `--seed 5` | 56 | 124,756 | kept |
| `--seed 6 --nodes 5`, on a disk | 56 | 106,508 | kept |
| `--seed 7` | 55 | 133,909 | kept |
| `--seed 8` | 65 | 124,026 | kept |
| `--seed 11 --rate 3 --flood 0` | 53 | 5,029 | broken: `money` |
| `--seed 12 --nodes 4` | 63 | 109,368 | kept |
| `--seed 13 --nodes 4 --loads 4 --separate-clocks` | 56 | 150,508 | kept |
| `--seed 14 --nodes 4 --rate 3 --flood 0` | 62 | 6,012 | kept |
| `--seed 15 --nodes 4`, on a disk | 56 | 107,341 | kept |
| `--seed 16 --nodes 4` | 72 | 121,869 | kept |
| `--seed 17 --nodes 5 --rate 10` | 55 | 14,163 | kept |
| `--seed 18 --nodes 4` | 55 | 122,407 | kept |

The broken verdict comes from the audit's own load. In that commit the visitor could go on sending after `--seconds`, at a low `--rate`. An actor sent a group of 27 two seconds after the closing time, while the final states were being read, and only 13 members' last readings had its turn. That accounts for the whole difference in `money`. The record ends there, so it does not show that the other 14 counted.

### With no fault

**`--orderly` breaks `accepted_missed` in four of the six runs with floods.** Six of their 231,026 accepted sends missed with no stall to explain it: two single messages and four groups of two to five.

| options beside `--orderly` | accepted | missed, with no excuse | missed, excused | of those, only by a sum of short stalls | takeovers |
|---|---|---|---|---|---|
| `--nodes 4` | 38,622 | 3 | 5 | 2 | 38 |
| none | 37,432 | 0 | 11 | 1 | 30 |
| `--nodes 4 --flood 0` | 37,990 | 0 | 1 | 1 | 3 |
| `--nodes 4` | 37,725 | 0 | 3 | 1 | 25 |
| none | 40,480 | 1 | 8 | 8 | 43 |
| `--flood 0` | 40,510 | 0 | 0 | 0 | 11 |
| `--nodes 4` | 37,452 | 1 | 27 | 17 | 31 |
| none | 39,315 | 1 | 0 | 0 | 29 |

A flood began inside the window of each of the six, and five windows also had a takeover. The takeovers are counted from the nodes' logs: no node failed, so each deposed a live leader. The cause is not known.

### Since then

Two later commits change when a turn is hurried ahead of a group, and when a handler is blamed for a deadline. Commit 36c2c51 has both, and has had only two runs. `--seed 1` kept every promise in 50 faults and 144,552 deliveries. `--orderly --nodes 4` had 23 takeovers, and 2 of 37,680 accepted sends missed, both excused only by a sum of short stalls.

## The history, checked once

Beside each of the 16 runs with faults at 7d97818, `history --follow --append` ran and was killed every 9 s. A throwaway script compared its 466,827 events with the record. No event came twice and there was no gap. Each actor's delivered stops and resumes were exactly its counted safety turns, in order: 170,012 in all. Every accepted safety message had an event. With one line removed from a file, the script failed. The judge should learn this check.
