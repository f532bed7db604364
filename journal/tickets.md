# Tickets for two processes of one node

## The problem

The assumed faults allow a node's old process to outlive its replacement. An outside test showed that the two could each get a quorum ([admitted-1](bugs/0.8.0/admitted-1.md)). The model had only one live process of a node at a time, so it could not find that.

## Replication

| Option | Result |
|---|---|
| Number the probes, and take only the present round's answers | It ends the case that was found. The model `twins` then found a second: a replaced process votes, the vote is delayed, the process recovers and is trusted again, and its old vote elects a leader that lacks committed entries. |
| A ticket in every frame | It ends both, since it dates all that a process says. Chosen. |

Without tickets the first form of `twins` split in 0.1 s. With them the exhaustive checks have up to 3.4 times the states, and each step after a restart has more envelopes to lose. The quick suite had not ended after 37 minutes of processor time. So the exhaustive checks with restarts have `--instant-tickets`, which outbids a restarted replica before it speaks. They cover the faults that they covered before. The round trip for the ticket is left to the walks, and to one small exhaustive check. The four in the quick suite then have 259,068, 280,800, 847,789 and 1,510,878 states. The last two took ten minutes of processor time, in the profile `quick` on a busy host. The deep suite also has those four without the flag, and has not been run with tickets.

`twins` now has a spare, and leaders that give seats to other nodes or to nobody. The two processes are of a first member, or of the spare. It found nothing further. The quick suite has 12,000 of its walks, and the deep one 600,000.

### The model's assumption about old runs

With tickets, 200,000 walks found no counterexample without `old-runs-are-silenced`, which a test demands. The model was too kind: it told a replica which run a late envelope was from. An envelope names no run, and a shard takes it to be from the run in session. The model now does the same, which changes nothing while the assumption holds. Without it the walks find a counterexample again, in which recovery does not finish. The test is unchanged.

### A timing test that depended on its seeds

With tickets, `resting::the_first_stop_after_a_rest_is_no_slower_than_in_a_cluster_that_ticks` failed by 4 µs: 7.188 ms for 6.684 ms, with a margin of 500 µs. Those were the slowest of five takeovers and of three. Tickets had changed the order of the simulator's random draws. With 120 seeds, the time to confirm the stop was, in µs:

| The leader has been dead for | Resting: runs, mean, deviation | Ticking |
|---|---|---|
| (it lives) | 120, 1,702, 75 | 120, 1,708, 112 |
| no time | 120, 6,812, 189 | 120, 6,840, 188 |
| 10 to 80 ms | 120, 6,844, 185 | 105, 6,841, 183 |
| 30 to 240 ms | 75, 6,876, 181 | 45, 6,819, 181 |

The last two rows leave out the runs in which a follower had taken over already. So a rest costs nothing, and there was nothing to mend in the system. The test could fail after any change of a frame, and could not have seen one more hop. Each hop and each sync in it now takes its mean time. The two clusters then differ by 8 µs at most, and the margin is 150 µs.

## The vote on the layout

The same two processes could each vote in a majority ([twin-votes-1](bugs/0.8.0/twin-votes-1.md)). Replication's tickets do not help there: they belong to one shard's three seats, and live in memory, while a node that restarts within one boot trusts its disk and asks nobody.

| Option | Why not |
|---|---|
| Always ask for one more vote | A cluster of three could change nothing with a node down. |
| Every answer lists every node's ticket | A change among 1,000 nodes would carry some megabytes more. |
| Nodes save the tickets and pass them on, like revocations, and an answer has their digest | Chosen. |

Every node saves every ticket, so only clusters of up to ten voters take any. In a larger one a node's neighbours were already too few to make it sure.

What failed: at first a process that came back after its successor had ended was never told that it had been outbid, and so stayed out of bare majorities. A session with another run now makes a node compare.

Not covered, by reading:

- Tickets travel beside the versions, and not in them. If a change retires witnesses of the later process, and a remaining node takes that version without ever hearing of the ticket, the earlier process could make a majority with that node.
- A lease for reading counts a node's word whether or not it is sure. So a node that hears only the earlier process can go on letting a revoked key read.
