# Accepted work beside groups

These fixes and their figures come from [the refused work](refused-work.md). In 0.7.0, `backlog-beside-holds` misses on none of seeds 1 to 64 with them, and missed on 44 of 200 before. The nine new workloads pass, but were not run again without the fixes.

## The problem

With no fault, accepted groups and messages still missed. Two pinned tests failed on about one seed in eight, so any change that shifted a run could turn them red. Earlier fixes had each gone by one seed ([drill-6](bugs/drill-6.md)).

Each failing workload was run on 8 or 24 seeds, which gives a rate. A scratch copy printed every admission, job, claim and word of a group in true time, and the promise for which a grant was withheld. That last line found most causes at once.

## One late hold made all later ones late

Groups got their actors in the order of their bookings' starts. One that lost a round, or lapsed, was booked anew from the present, and so behind its own sender's later groups. Those cannot run before it, and it did not pass them. The actor stood idle until the next one lapsed too, which then did the same to its successors.

| Option | Result on 24 seeds of 22000900215: failed, misses, groups on time a run |
|---|---|
| as it was | 3, 701, 32 |
| a booking that only waits behind late holds does not lapse | 9, 617, 40 |
| **and a squeezed booking keeps its *rank*, and a standing grant obeys the word to go** | 0, 17, 74 |
| a stuck group steps aside without losing its booking | Not built. It needs a new ballot to say when all shards are ready again. |

Those misses include the ones that stalls excuse. We expected the second row to be enough, but a new round loses the booking as a lapse does. The two parts of the third row were not measured apart. An earlier guess, that holds are booked too short on shared cores, was true and did not matter. In `queue-of-groups-after-a-slow-turn`, one slow turn cost 105 accepted groups in 8 seeds, and now none. A booking and an offer are each one span longer on the wire.

## A member passed work that could not wait

A short member that was told to go became due within a millisecond, with no test. Each early grant had been tested alone, so several together overran a full worker. Now every member is due as soon as its worker's plan allows. That alone took `backlog-beside-holds` from 3 failed seeds of 24 to none.

This has a price, since a member that waits lengthens its hold. The first form kept a member of 20 µs waiting for 7 ms. So the test leaves out the margin that arrivals must keep, and a brief member goes first where the plan is late anyway (2000100004: from 2 of 24 seeds to none).

## The other causes

The fixes were measured in three batches, so a row shows the workload's gain from all of them. Each cause was seen in that workload's trace.

| Workload | Cause | Fix | Of 8 seeds, failed before and after |
|---|---|---|---|
| 2000111116 | A booking before a held message was good only if every grant came within half a millisecond. | It leaves the spare time twice, and the hops before a client's commit. | 8, 0 |
| 2000200400 | At its booking, a hold ignored even a message that it would surely make miss. | That message has half of the spare time. | 1, 0 |
| 2002003934 | Held messages on a full worker looked overdue, so no booked group was granted. | They wait if they outlast the hold. | not run, 1 |
| 2001800366 | A long member gave way to messages with seconds to spare. Bookings also lacked the eighth that plans add, so the plan looked late. | Only a message that it would push counts, and bookings have the eighth. | 3, 0 |
| `long-timers-beside-sequences` | A member gave way to a long message, which waited for that member. | The member becomes due after it. | 1, 1; its pinned seed passes |
| `long-turn-passes-a-blocked-message` | A long member was due so soon that it never waited for a blocked message. | It can wait for one short batch. | 6, 0 |
| 2001801412 | A granted member's actor moved behind another's long turn. | The member runs as a guest. | 1, 0 |
| 2002000512 | A member's predecessors were due at the end of its booking, though the grant waits for them. Hurrying a successor also put the member ahead of what should pass it. | They are tested and booked for its start, and no member is taken along. | not run, 0 |
| 2001100871 | A long turn found its actor booked at its last chance, and a waitlisted one took a booking. | Offers leave that time out, and the waitlisted turn yields. | 2, 1 |
| 2002003499 | Long timers ran through narrow bookings. | Offers leave their time to spare, and one with no deadline waits up to 30 ms. | not run, 0 |
| 2001500676 | A job refused a long timer's large sends after a stop had begun, which undid the turn. | A long equipment turn refuses nothing that is logged within its own length. | 3, 0 |
| 2001201478 | A long turn left held messages no time to run again after a stop. | It leaves that. | 3, 0 |
| 2002010312 | A burst of control messages of 15 KB took the log's whole allowance, and no turn started for 10 ms. | Control may fill 85% of it, and normal 75%. | 3 of 3, 0 of 3 |
| 2002003469, 2002003896 | One refusal shut lower priorities out for 100 ms, though the message only waited for its own sender's, or fitted earlier. | The first shuts nobody out, and a held message tries earlier times. | each failed on its one seed, and passes |

Booking long timers as busy times was tried first. It refused 11% more groups in 2001801412, and timers that had yielded then ran two in a row.

The price is in refusals on saturated actors: 15% fewer groups in 2000111116, and up to 13% fewer normal messages in 2002000512.

## Fresh workloads

| Workloads | Code | Failed |
|---|---|---|
| 1,000 from 2002000000 | 3de4c3d9 | 1 |
| 3,000 from 2002001000 | with the first batch | 4 |
| 3,000 from 2002010000 | 18af0e7e | 3 |
| 1,500 from 2002020000 | with all | 6, of which 3 fail at 3de4c3d9 too |

Over 35 workloads that had failed before, on 8 seeds each, failed runs fell from 40 to 9. Many of those were used for the fixes. **The fresh rate has not fallen**. The plan counts a worker's time and the calendar an actor's, and neither is exact about the other. Each workload that saturates both finds another gap. What is left is in [drill-6](bugs/drill-6.md).
