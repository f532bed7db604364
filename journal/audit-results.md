# Auditing booked groups and admission

[The audit](../docs/audit.md#results) has the current figures. These are the earlier ones, and what they led to. All ran on one busy 32-core machine.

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

## The history, checked once

Beside each of the 16 runs with faults at 7d97818, `history --follow --append` ran and was killed every 9 s. A throwaway script compared its 466,827 events with the record. No event came twice and there was no gap. Each actor's delivered stops and resumes were exactly its counted safety turns, in order: 170,012 in all. Every accepted safety message had an event. With one line removed from a file, the script failed. The judge should learn this check.
