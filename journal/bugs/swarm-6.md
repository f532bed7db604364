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

We first took the third row for drill-9, because one seed had a blackout. The report had been late before that began.

Left: a hand-over that finds no lull in 2 s can still cost a tight group its booking.
