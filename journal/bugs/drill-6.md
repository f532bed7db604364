# drill-6: accepted messages and groups miss with no fault

Status: partly fixed

Found by the project's own simulator. At 27bd9fb the random workloads 2000101311, 2000101330, 2000101360 and 2000101432 failed, as did the wide seed 1000040083, and 3 of 1,500 fresh workloads. At 0.5.0, 11 of the 1,500 from 2000101300 failed, nine of them with accepted misses. Traces showed many causes:

| cause | fix |
|---|---|
| An accepted group lost its booking to a short delay, and the next free time was after its deadline. | It is booked over others, up to three times. A new booking leaves a quarter of its wait to spare. |
| An ordered group was taken for stalled 10 ms after a vote, although its next turn was longer. | That turn's time is allowed. |
| A long turn began just before a booking of its worker. | It waits if it can. |
| A dear member began before its booking, or on the word to go, ahead of work that could not wait. | Both are tested against the plan, and an early grant again in each step. |
| A long turn passed a message that was blocked for a moment. | It waits for that too. |
| An offer looked at only 64 of an actor's messages, and so booked over held ones. | It looks at those around the time that it offers. |
| A message was accepted beside holds, and later arrivals took the time that it needed for them. | It is booked that much earlier. |
| A cheap message behind its sender's backlog was taken to fit between any two holds. | Its queue counts. |
| A long turn was refused because a group had booked the time just before its deadline. | It tries earlier times. |
| A waitlisted held message, planned with no allowance for waking, started late and pushed accepted ones (2000000088). | It waits if it would, and may then be refused. |
| A long timer was booked from the time of its alarm, but rang at the next tick (2000105662). | Its alarm is exact, which costs a wake-up. |

Booking over others was not enough alone: four of the nine still failed, and so did 2000101648, which had passed.

Tests: the scenarios in `testing/drill/tests/workloads/`. `testing/bugs/run.py drill-6` is expected to fail.

Cost: a burst of groups finds about a fifth less room, and a booking has one more flag on the wire.

Left: of 1,500 fresh workloads from 2000104500, on nearly this code, two had needless refusals, as they did before. `sequences-beside-a-backlog` is close to the edge: while a group that lost its booking still went behind its sender's later ones, an unrelated change made 17 of its messages miss.

Of 900 fresh workloads from 2000200000, six failed before the last two fixes and four after. Those four failed before too, and were not traced: 2000200400 and 2000200693 miss one message each, 2000200759 has a late report, and 2000200525 needless refusals.

Accepted groups still miss in 2000111116. In a trace of the first, a shard had booked it in a gap between held messages for one actor, and never granted it. Probably the booking leaves no time for the commit that a client's group waits for, so the gap had become too short. That was not confirmed, or changed. Short timers still ring up to a tick later than they are booked.

The ranges that first showed it, from 2000110300 and from 2000101300, pass: 150 seeds each at d2fee8c.

Of 1,500 fresh workloads from 2000740000 at that commit, 2000740540 has 219 accepted misses, and 2000740872 waitlists 121 messages needlessly. Neither was traced.

## Five more causes

| cause | fix | workload |
|---|---|---|
| A stop came during a timer of 40 ms. Its refused sends were then reported in the same job, after the stop, which undid the turn. The second run was in no plan (2000740540, 193 misses). | A long equipment turn refuses no sends in its job. They are refused through the log. | `long-timers-that-shed-beside-stops` |
| A group's last long member yielded to messages for actors that the same group held. Neither could run for 54 ms (2000800655, 6 misses). | It passes those. | `long-member-yields-to-held-actors` |
| A turn of 45 KB gave way, before its first piece, to messages that had expired already (2000200759, a late report). | Each such turn gets a millisecond. | `large-turn-gives-way-to-the-expired` |
| Hundreds of reports came together and spent the time that is saved for them. The next was placed behind a full worker's whole backlog, and the actor's later ones behind it, for up to 0.9 s (2000800577, 2000900385). | It waits only until that time has room again. | `burst-of-reports-on-a-full-worker` |
| A hold gave way, or ended, just as its actor's worker had begun another batch (2000102453). | It gives way 2 ms sooner. | `sequences-beside-a-backlog` |

For the first we suspected the giving way of large turns, since those timers send 60 KB. The millisecond took 193 misses to 156, and the other change alone to none.

Traced and left:

- 2000200400: one message of 4,300 on a full worker, which stood idle for 3 ms while a group held three of its five actors.
- 2000801308: one sequence with a window of 13 ms, beside messages of 1.5 MB. Two members ran, and the third never did.
- 2000800577: a full worker put off an actor's timer, which names no deadline, for 940 ms.
- `sequences-beside-a-backlog` is still at the edge. Over twelve seeds, the last fix took 7 misses in five of them to 3 in three.

2000200759 failed again after unrelated changes, which showed that it had the fourth cause as well as the third.

| Fresh workloads | Code | Failed |
|---|---|---|
| 1,500 from 2000800000 | with the plan's latest start for large turns ([swarm-4](swarm-4.md)) | 4: two with misses, one with late reports, one with needless refusals |
| 1,000 from 2000900000 | with the first three fixes | 3: one of each |
| 1,000 from 2001000000 | the same | 4: two with late reports, one with a missed group, one with an inversion of priorities |
| the same | with the fourth, and with the fifth too | 2: the late reports are gone |
| 1,000 from 2001100000 | with all five | 3, all with misses: 2001100541, 2001100667 and 2001100871. They were not traced. |

So late reports have gone from these searches, but the rate of misses has not measurably fallen: each seed has had a cause of its own.

## Causes beside groups

One failing seed says little, so each failing workload was run on eight more seeds. Most failed on several of those, which gives a measure for a fix.

| Workload | Cause | Fix | Of 8 seeds, failed before and after |
|---|---|---|---|
| 2001100667 | A member's turn was in an entry that had just been sealed for its size, as lazy. The request for haste found the open entry empty, and the vote waited a tick. | It applies to what was sealed in that step. | 2, 0 |
| 2001200697 | A large timer turn went ahead of each hold and was undone by its member, 247 times. The actor's reports waited 0.9 s. | Such an actor grants nothing early, and takes no new group once the turn has given way. | 8, 0 |
| 2001300166 | A held burst made its messages look overdue long before their release, so booked groups were never granted. | A message needs its actor only from its release. | 5, 0 |
| 2001300004, 2001201038 | Holds that began far ahead of their bookings followed each other too closely for a waiting message. | An early hold leaves room for two. | 3 and 2, 0 |
| 2000111116 | A booking left no time for the commit that a client's group waits for, as was guessed above. | The offer begins after it. | 8, 6 |
| 2001100541 | A member stayed due at a booking that was over, and passed the cheap turns that should go first. | Its due time moves with its booking. | 5, 5 |

These six were measured together, so the rows do not show each one's gain alone. Over ten such workloads, failures fell from 40 of 80 runs to 19. It cost the saturated ones up to 9% of one flow.

| Workload | Further cause | Fix |
|---|---|---|
| `sequences-beside-a-backlog`, 2001400087 | Each member of a sequence waited for two or three batches, but the booking allowed one for each shard. | Each is allowed one, and nothing dear joins a batch behind a member. |
| the same | An overdue hold had a grace of four repeats, which could outlast the waiting message. | The grace ends at that message's last moment. |
| 2001100541 | Cheap turns that pass a hold each took up to 4 ms of their queues along, ahead of held messages. | Together they take half of the worker's slack at most. |
| `waitlisted-turn-starts-late` | A late waitlisted turn did not give way if it had any successor. | It does, unless that successor opens before it is due. |
| `long-timers-beside-sequences` | A long member that was told to go late pushed an accepted turn. | It waits, if its group has 100 ms left. |

After the first two, `sequences-beside-a-backlog` passed 20 seeds of 20, against 6 of 8 before, and 2001400087 still failed 4 of 20. The last three were checked only on the seeds in `testing/drill/tests/workloads/`.

Traced and left:

- 2001400087: a word to go cuts a batch short, and a message that was in it then finds its actor held. It was no promise in the grant's view, since it was running.
- 2001100871: a turn of 37 ms yields to groups until its last moment, at which its actor is booked. It failed 5 of 8 seeds before these fixes and 6 after.
- 2001201478: two stops undo long turns beside windows of 5 ms.

Not traced: 2001500676 (misses beside timers of 40 ms), 2001600051 (late reports at three times a worker's load), and the needless refusals of 2001500289 and 2001500807.

With all these fixes, at 10e1b3b2, three of 1,500 fresh workloads from 2001800000 failed. Groups missed in 2001800366 and 2001801412, and 2001800891 had needless refusals. At fe1b7cda four of another 1,500 had failed, so the fresh rate has again not measurably fallen.

2001200494 was the judge's mistake. It counted as needless the waitlisting of messages behind their own sender's group, which the manual describes.

Of 1,000 fresh workloads that an outside test (a model) ran on 0.6.0, 2009300349 failed.

## Late turns that push accepted ones

Each workload is in `testing/drill/tests/workloads/`, and failed before these fixes.

| Workload | Cause | Fix |
|---|---|---|
| `long-timers-beside-sequences` | A group held a timer of 19 ms past its booking. It was then due first, and ran through a held message's window. | A dear timer that would push an accepted message is booked again, at the first time that fits. |
| `dear-timers-undone-by-stops` | Two stops undid timers of 1.8 ms, with the same result. | The same. |
| `accepted-behind-a-yielding-turn` | A waitlisted long turn gave way to a group for 80 ms. An accepted message then joined its queue, and nothing woke it. | A successor wakes it. |
| `long-turn-ahead-of-a-member` | A booking hurried the turn of 55 ms ahead of its member, and tested that as if it could be cut into pieces. | It must fit between the held messages. |
| `late-turn-before-a-dear-one` | A waitlisted turn ended microseconds late, which undid its actor's accepted ones. The batch went on with another actor's 1.9 ms. | A turn that ends too late ends its batch. |
| `granted-behind-a-lost-round` | A group was told to go as its sender's last one ended, but that one lost its round. Each waited for the other for 20 ms. | It gives way at once. |

| Fresh workloads | Code | Failed |
|---|---|---|
| 1,500 from 2003000000 | 139dcc4d | 1 |
| 2,500 from 2003001500 | with the gaps among bulk groups | 4 |
| 3,000 from 2003010000 | with all but the last row above | 3 |

The rate has again not measurably fallen. Left: in 2003011218 a group that lost a round was booked past its deadline, and 2003012472 has late reports at five times a worker's load.

## Cheap turns that pass when a hold ends

`sequences-beside-a-backlog` failed again after unrelated changes. A sequence gave way for an accepted turn of 1.9 ms, and freed five actors 6.3 ms before its deadline. Each actor's cheap turns were then made due at once, to get them ahead of its next hold. Each actor's limit of 0.5 ms held, but together they took 2.6 ms, behind a batch of 2 ms, although most had a second left. The turn ended 0.25 ms late.

Now, when a hold ends on a worker with no time to spare, an accepted cheap message that can wait keeps its place. The actor's next word to go still hurries it, and so does the end of a hold if that word has come already.

We considered two other ways, and built neither. Hurrying the waiting turn too would put it ahead of earlier deadlines. Testing the plan at the word to go as well would keep a busy actor's cheap turns from running between its holds, which admission counts on.

## Waitlisted work that costs accepted work

These workloads failed on their pinned seeds after unrelated changes, and the first two on at most one of 16 others. So the seeds alone show the gain.

| Workload | Cause | Fix |
|---|---|---|
| 2000100813 | A stop undid a batch on a worker that was 90% full. Four waitlisted messages then ran again ahead of their sender's accepted ones, of which the last ended too late and undid the rest. | A waitlisted message is refused if it would make one of its next eight successors miss. |
| `sequences-beside-a-backlog` | A hold ended 4 ms before a turn of 1.9 ms was due. Another of the same actor went first, with 17 ms left but an earlier due time, probably lent by a successor. | After a hold, the actor's first real deadline goes first if it is near. |
| `late-turn-before-a-dear-one` | A waitlisted message had 30 µs left, behind 35 µs of other turns. The job found it expired, and so ran none of its actor's later turns, but went on with another actor's 1.9 ms. Accepted messages lost two batches so. | A waitlisted message that has no time behind its batch's earlier turns is refused at dispatch, if its actor has accepted ones waiting. |

In that run an accepted group missed too, which was not traced. Before these fixes the workload failed on 3 of 12 other seeds.

[Waitlisted groups](../group-layers.md#what-waitlisting-broke) made accepted ones miss in `member-moves-behind-a-long-turn`. That workload still fails with seed 29, one of 33, where a group's booking lapses twice beside the first long timer.

A second fix for `late-turn-before-a-dear-one` was built too, in 7f647fed: the job ends its batch at the first accepted message that a late start has shut out. It passed that workload as well, refuses nothing, and would also cover a start that a stall has made late. It was run on no other workload, so the refusal at dispatch was kept.

## Toward 0.9.0

[Keeping the plan](../keeping-the-plan.md#random-workloads) has eleven more causes and their fixes, and those that are left. The expected failure is now one workload that fails on nearly every seed.
