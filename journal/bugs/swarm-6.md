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
| 96000387 | After a blackout of 3 ms, a gateway on a radio was told to go safe 1,148 ms late. It spoke after 0.95 s, and heard its first answer 0.19 s later. That is the pattern of [swarm-9](0.7.0/swarm-9.md), a gap in the simulator that is closed. This seed was not run again. |
| 13 of 200 from 750001000 | Clients' reports are late during a shortage of processors. In 750001176 the client ran for 125 ms between waits of up to 1.2 s, and only waits are excused. |
| 750001076 | A shortage of processors left 4 ms of queue planned on each hop, as in the second row above. |
| 1009600115 | A held message missed beside a flood and large turns, before the first fault. Its actor was not free, and the batch that then had it ended after its deadline. The cause was not found. |
| 96000175 | A group missed while the other zone's disks were slow. Not traced. |

An outside test (a model) ran 100 fresh seeds that are short of processors on 0.6.0. Nine failed: 750300000 plus 21, 22, 35, 57, 58, 77, 81, 83 and 92.

Test, expected to fail: `testing/bugs/run.py swarm-6` searches that range.

Of 3,000 fresh plain seeds from 97000000, one failed: in 97001180 a group is refused as overloaded in the calm after slow disks. It fails at 139dcc4d too, and was not traced.

At 8560f97d, 96000387 and 97001180 pass, and the table's other single seeds still fail. So do 8 of the 100 from 750300000, and in each the first late report is a client's. So they are not the [false alarms about held actors](../stops-on-noisy-hosts.md#the-two-late-reports-were-probably-the-checkers).

Before 0.9.0, 7 of those 100 still failed, each by a client's late reports. In 750300057 all processes share one core that is 18 times too slow. The client wakes after 0.7 s, takes about 150 ms for one step, and then waits for 0.9 s. Only the wait is excused. That step is probably its backlog of stops, which are not sent in slices as other messages are. Slicing them has not been tried.
