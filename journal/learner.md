# Healing with a learner

## The problem

A newcomer took its seat first and copied the shard afterwards. So a move left two working replicas for a whole copy ([chores-3](bugs/chores-3.md)), and replacing a dead node was dear enough to be put off for 30 s. On real processes at 9d3b4184, a second death 1 s or 5 s after the first halted three machines' shards for all of the 45 s watched, beside idle spares.

## The design

The leader copies its log to one *learner*, and logs the same change of seats as before once that is in step. The newcomer still knocks, probes and catches up, so every safety argument of `replication/seats.rs` stands.

| Choice | Rejected on paper | Why |
|---|---|---|
| A learner takes only committed entries. | Sending it all entries, as etcd does. | Its disk is then one that a former member could have, and elections already allow for those. It needs no term, no trusted run and no fencing. |
| Only the leader knows of it. | Logging it. | No stored format changes, and a false alarm costs no entry. The next leader nearly always picks the same node, which keeps its copy for 3 s. |
| It asks for all that it gets, through the pacer. | Feeding it as a third follower. | It cannot queue ahead of a stop, and the hot path has no new branch. |
| It takes the seat as soon as it is in step: `replace_after` is 1 s. | Keeping it warm for 30 s. | It counts for nothing, so a warm learner does not help against a second death. |
| The last milliseconds stay open. | Joint consensus. | That changes ranks, vouchers and recovery. |

The price: a node that is down for two seconds now costs two copies of each of its shards, and copies that are made node by node are likelier to disagree about seats ([seats-3](bugs/seats-3.md)).

A shortage makes members look absent. So a copy waits up to 10 s while either end is short, and a leader earns one copy for an absent member every 10 s, with three in hand. Refusing for as long as the shortage lasts would leave a flooded shard a pair for good.

The change itself waited for ticks in three places: the seats' write, a knock that came before that was synced, and the first entries. None does now.

## Slow nodes

A node measures its own mean lateness and sync time, and its fellows compare that with theirs. Judging by acknowledgements was rejected: lazy ones take 10 to 20 ms from a sound node, which hides one that is frozen for 30 ms at a time, and a slow leader would have no judge. So a node that only loses packets is not caught. Restarts are counted by each peer, in memory. The thresholds are guesses that were not tuned.

## Two nodes gone

`go-on-without` gave away a seat only if that node alone was awaited, unless both were marked `retired`. One order now names both, and replaces that special case. With one spare, the second is out. The survivor marks its disk as a copy, since a single empty newcomer would not have stopped the machines.

## Results

In the simulator, a shard of 24 MB was whole again 1.86 s after a death, and 2.04 s after the next. Of that, 1.1 to 1.2 s pass before the member is out. Seating a pair's learner at its first goal then brought both under 2 s. Surviving a second death after 1 s would need copies to begin at about 250 ms of silence, which any shortage gives, so that was not built. The change of seats takes 4.9 to 5.4 ms.

On real processes: zones of six and three nodes, a 20 ms stop to all machines every 25 ms, and data in memory. It was a test build on 25 shared cores at a load of 95 to 170, so some stops were braked late even in the calm. With large shards, 4 to 42% of ordinary messages failed in a phase, before the first death too. No count was wrong.

| Failure | Runs | Stops that were not confirmed |
|---|---|---|
| A second death 3 s after the first, 24 MB | 2 | none in the 6 s after it. In one run, 12 of 18,900 once both nodes were back |
| The same after 2 s, which became 2.6 s | 1 | none |
| One of three domains | 1 | none of 2,889 |
| A node frozen for 200 ms in 220, and 40 s later a fellow's death | 1 | none |
| A member killed just as the first of a drain's three seats has changed, 24 MB | 9 | **one shard halted in one run**, none in eight |

That halt was not traced. The three copies end at about the same time, so the kill probably fell into another shard's change, which a busy machine stretches.

The model has `--learners`, and does not count a learner's disk as a copy. It found no violation in all 15,145 states of `--spares 1 --swaps 1 --learners 1 --instant-syncs`, in 30,000 walks, or in 10,000 with restores. The quick suite catches the five mutants of the learner, that of its recovery only by a panic. They were switched on in one build, and not by `mutants.py`. The model does not have the order that gives up two members. The swarm's seeds 7310000 to 7310299 passed; how many had a learner was not counted.

Not measured: what copies cost a cluster that is short of processors or links.

## Wrong guesses

- **"A learner is just a former member."** Safe, but two scripted tests stopped. A learner from before a restore objected in the roll call, so the operator had to give up a node that never had a seat. Such a claim now counts as an empty disk. My first version ignored it even from a node that is a member in the hearer's seats, and two random tests then waited for ever.
- **A learner's log was the best one left**, so it was recalled, as it should be. It then waited for the order that had led to its own recall. Members now pass that order on.
- The model's first counterexample was its own: a restore did not put back its note of which disks were learners'.
