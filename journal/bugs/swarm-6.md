# swarm-6: a few fresh seeds fail

Status: partly fixed

Of the four seeds first listed, only 91000017 still failed at fe1b7cda. 500010113, 89000620 and 88000774 had shifted, and were not traced. At that commit none of 1,200 fresh seeds with faults failed, none of 150 wide ones, and 4 of 600 with short links.

Each trace printed every frame, logged change and step of the schedule in true time, from a scratch copy of the tree.

| Seeds | Cause | Fix |
|---|---|---|
| 91000017 | With clocks 1,000 ppm apart, which is no fault, three shards changed leader within one group's life, at least the first by a hand-over. Bookings end with their leader, and the group ran out of time. | A leader that could just as well stay waits until no group is due within ten ticks, for 2 s at most. That covers going home too. |
| 500020081, 500020145 | Three seconds after the shortage, one node still planned 4 ms of queue on each hop. It booked each hold for 34 ms instead of 5, and groups found no room. | It belongs to the links' send window. |
| 94000279, 1009300102, each with its own commit | The checker was wrong. It took a shard's time without a quorum to be the second longest absence of any one node. Where different pairs are absent in turn, that is too short. | It also counts the time in which any two of the three were absent. |
| 750000031, 750000036 | A client was killed while it waited for a core. The simulator recorded a wait only when it ended, so the checker saw a silent loss. | The wait is recorded at the kill. |
| 14, on one branch | A `Delivered` overstated its turn's age by 0.3 µs. The simulator had changed a clock's rate by 1,080 ppm during a job that had already read it, 420 µs ahead. | A new rate waits for such a job. |

We first took the third row for drill-9, because one seed had a blackout. The report had been late before that began.

## Left

A hand-over that finds no lull in 2 s can still cost a tight group its booking. These seeds failed at 20a32e4c:

| Seeds | Has |
|---|---|
| 96000387 | After a blackout of 3 ms, a gateway on a radio and without trips was told to go safe 1,148 ms late, where the checker allows about 1,100. Nodes that lose power cannot call it back. It spoke after 0.95 s, and heard its first answer 0.19 s later. |
| 13 of 200 from 750001000 | Clients' reports are late during a shortage of processors. In 750001176 the client ran for 125 ms between waits of up to 1.2 s, and only waits are excused. |
| 750001076 | A shortage of processors left 4 ms of queue planned on each hop, as in the second row above. |
| 1009600115 | A held message missed beside a flood and large turns, before the first fault. Its actor was not free, and the batch that then had it ended after its deadline. The cause was not found. |
| 96000175 | A group missed while the other zone's disks were slow. Not traced. |

## Seeds that are short of processors

Nearly all that failed had a client's late report. Those seeds make the runtime up to 30 times slower. The checker was told so for nodes, but of a client it knew only the waits for a core. A step of 2 to 4 ms, in which a client sent what had piled up, lasted up to 130 ms and counted as running. The simulator now records the time that the slowdown adds to a client's step as a stall. An independent reader (a model) checked that change. Its cost is that these seeds no longer judge the length of a client's own steps.

750002206, a `silent_loss` at 10e1b3b2, was the same thing. Its client was killed 3 ms after such a step of 78 ms, with the reports still to make. Nothing was lost.

Of the first 400 seeds from 750002000, 19 failed before, and 3 after.

## Left, with the pacing of shared links

Of 3,000 fresh seeds, 3 failed: 800 from 750003000, 1,400 from 98000000, 500 from 500040000 and 300 from 1010010000. None broke a promise.

| Seed | Has |
|---|---|
| 98001271 | A group of the calm clashed, and was refused since its sender's next group had been booked just behind it. |
| 500040363 | Two seconds after a shortage of links, half of the traffic still fails. Not traced. |
| 500040460 | Two groups of the calm are refused after a shortage of links. Not traced. |

Just before that pacing, other seeds showed three more kinds. They have shifted since, and nothing is known to have fixed them.

| Seeds | Has |
|---|---|
| 750002722, with 22f23ec9 and the two commits before it on 3de4c3d9 | **A shard waits for an operator, with one bad disk.** A leader's log lost its tail, and an election of all three went on without those entries. Before the third replica had an entry of the new history, the first disk was put back to a copy that had the tail. Two logs then disagree, and the third agrees with both, so `reconcile` has a tie. The shard stays in `Wait::History`. |
| 97000821, 97001487 | After a blackout, gateways were told to go safe 1.2 s after their nodes were back. A scripted sweep of blackouts did not reproduce it with the pacing. |
| 97000251, 97000351 | An actor's report is 0.5 or 1.2 s late, among several losses of power. Not traced. |

## The tie between two logs

A script now gives the case of 750002722. The third member had voted in the election that went on without the tail, and one entry from the winner would have made it a witness. So its vote now breaks the tie. Its term alone would not do: a probe from an abandoned history can raise that, and confirmed turns would then be overwritten. The vote is not on disk, so the shard still waits for `go-on-without` if that member restarts too. Nothing is lost then.

Tests: `an_end_that_never_counted_gives_way_to_the_election_that_went_on_without_it` in `crates/sim/tests/contract/histories.rs`, and the one after it, which is expected to fail.

## A late "go safe"

None of 500 fresh seeds with gateways, from 97100000, had one. By reading, the simulator drops a node's list of clients at every loss of power, so a gateway finds it only in its next round, up to 1 s later. If a radio loses that round, the repeat comes 100 ms after it, and the checker allows 1.1 s in all. That is not fixed. Syncing the list would put a flush beside the syncs of stops whenever a client connects, and shorter rounds would load every radio.

## Left at f3681827

Refused groups after a shortage of links came from [a rate that stayed low](../floods-and-jams.md#a-rate-that-stayed-low), in the two seeds that were traced. Of 2,500 fresh seeds, 2 then failed: 500 from 500060000, 1,600 from 99000000 and 400 from 750005000. Both pass at 9373d929, where their runs differ.

| Seed | Has |
|---|---|
| 500060420 | **A shard never gets a leader again, with no bad disk.** It follows two blackouts within 40 ms, on links of 1 Mbit/s. From 1.4 s at the latest, all three replicas say in their probes that they are lost, each in its own term. The probes are answered, and none bids. Why was not traced. |
| 500060334 | A node still believes 325 packets a second, 2 s after the shortage, so stops fail and reports are late. Its own bids alone need more than that, so its forecast queue never empties. Each bid then counts as one that may have overtaken a lazy envelope (`may_overtake` in `window.rs`), and the gauge gets no sample. |

97100787, with gateways, had an actor's late report among overlapping kills. It was not traced.

A search that is expected to fail: `testing/bugs/drills/swarm.py 500060000 500062500`.
