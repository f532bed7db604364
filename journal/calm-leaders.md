# Leaders stay where it is calm

## The problem

On 200 machines, eight faults came with 3,017 takeovers and 2,613 hand-overs, and [in a second run](where-the-time-goes.md) with 3,447 and 3,111. There the median host lost 1.7% of its time to its hypervisor, and the worst twenty 10% to 58%. `noisy-hosts` shows the same in the simulator: 32 takeovers and 24 hand-overs in 10 s, where eight shards have a noisy home.

That is one takeover for each of those shards, and one more for each hand-over. A deposed home rested for 0.5 s, doubling, and then had to sync twelve entries within 40 ms each, which a host with spells of 10 ms does.

## Options

| | |
|---|---|
| Wait longer before a takeover | It costs the stop that meets a dead leader. [The delay stays](takeover.md). |
| Only a longer rest | It cannot tell one pause from a noisy host, so a sound node would wait as long. |
| The leader times its home's answers | Lazy answers wait for ticks, which blurs them by more than a stall. A planning shard has no other kind. |
| A shard goes only to a calm home | On a machine where all stall, such as a full test host, no shard would ever go home. |
| **Each node counts its own stalls, and a deposed home is compared with the leader** | Built. Starts and restarts are as before. |

A node has stalled if its tick is 4 ms late, or all envelopes since the last tick were, from two or more nodes. The existing measure of delay asks only that two peers agree, and several noisy peers would make a calm node look noisy.

The order in which followers bid is unchanged. If stalling put a follower last, both would be last where all hosts stall, and every takeover 5 ms slower.

## Results

Simulated. "Before" is 0.8.0's first candidate. "After" has [the work on noise](noise.md) too, except in the last row, which has this change alone.

| | seeds | takeovers + hand-overs before | after | stops not confirmed in time, before; after |
|---|---|---|---|---|
| `noisy-hosts` | 101 to 105 | 55, 56, 55, 56, 53 | 7, 6, 8, 10, 8 | 25; 4 of 1,005 |
| two of 20 hosts pause for 300 ms every 2.9 s, for 30 s | 21 | 44 | 12 | 0; 0 of 316 |
| four pause for 8% to 27% of the time, and all for 1.6% | 21, 22 | 103, 93 | 57, 57 | 30; 24 of 590 |
| all pause alike, for 2.4% of the time | 21, 22 | 135, 109 | 88, 80 | 24; 15 of 590 |
| `noisy-hosts` with a tenth of its messages | 11, 12 | 56, 56 | 8, 8 | 5; 2 of 376 |

**Where every host stalls, most takeovers remain.** Each meets a stop or a silence during its leader's pause, and only a later takeover would avoid it. Every shard also goes home once after its first loss, which is most of the hand-overs in 30 s. A next step would be for the leader to name the calmer follower as first in line.
