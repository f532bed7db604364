# Keeping the plan

[Accepted work missed](bugs/drill-6.md) in about one random workload of 1,000, with no fault. Each failure was traced, and then run on 16 more seeds, which shows a cause far sooner than fresh workloads do.

## A node that loses its core

The test of [drill-8](bugs/drill-8.md) had misses in a third of its runs with one or two busy loops. A trace showed four causes:

- An accepted message waited for a tick, although it had been accepted only because it could bear three stalls besides.
- A batch of 2 ms waited up to 30 ms for its worker to get a core, while the node's own thread had one several times.
- Such a job was written off, and only jobs that came back counted as stalls. So the longest waits were never learnt.
- A thread that has just worked for 2 ms then waits four or five times as long as it usually does.

These are 24 seeds with one busy loop and 24 with two, of 479,000 messages, or half of the figures for twice as many seeds. The best-effort count includes the warm-up.

| | on time | accepted misses | best-effort |
|---|--:|--:|--:|
| the start | 468,014 | 117 | 475,014 |
| no wait for a tick | 473,270 | 217 | 387,532 |
| and every batch on the node's own thread, not kept | 355,662 | 0 | 334,973 |
| no wait for a tick, and waiting jobs count as stalls | 473,331 | 139 | 395,188 |
| and batches that have not begun are recalled | 473,901 | 10 | 384,566 |
| and four stalls | 471,442 | 1 | 486,992 |
| and five stalls | 469,968 | 0 | 547,706 |

With five, 496 runs had no miss. That margin applies only while the node's wake-ups keep queueing on a full host, so stalls on an idle one cost what they did.

## Random workloads

Each workload is in `testing/drill/tests/workloads/`, and failed before its fix. The fixes were measured together.

| Workload | Cause | Fix |
|---|---|---|
| `urgent-behind-a-yielding-turn` | A dear message had given way to a group. Its sender's next lent it a deadline, and nothing woke it. | The loan wakes it. |
| `stop-undoes-a-tight-turn` | A stop undid a batch in which a dear turn followed one with no time to run again. | The batch ends before the dear turn. |
| `long-member-yields-to-other-groups`, `long-timers-beside-sequences` with seed 11 | A member that had been told to go waited for timers and other groups, which waited for it. The worker was idle. | It waits only for accepted single messages. |
| `best-effort-sequence-gives-up` | A shard refused a best-effort member, and told nobody. The group held its other actors until after its deadline, with an accepted one behind it. It also counted turns that had run as still to come. | The coordinator hears at once. An overdue best-effort hold gives way to an accepted group. |
| `sequences-beside-long-timers` | No grant was given while any long turn ran on a member's worker, although a short member can visit another. | Only its own actor's long turn blocks it. |
| `long-timer-outlasts-a-group` | A timer of 40 ms began while a delayed group had 40 ms left. | The timer waits. |
| the same | With several workers, each of an actor's turns could visit another while its own ran a long turn. They were planned side by side, and ran one at a time. | They all visit one worker, which the simulator asserts. |
| `large-timer-undone-by-members` | A large timer turn gave way to a member, and then went ahead of it again, three times. | It waits for the hold. |
| `word-to-go-cuts-a-batch` | A word to go cancelled a batch of urgent messages, one of which then found its actor held. | Only a patient batch is cut short. |
| `best-effort-ahead-of-a-promise` | Best-effort messages were tested only against their own sender's accepted ones. | A dear one is tested against the next few of any sender. |
| `long-turn-ahead-of-a-member` with seed 4 | A booking lent its time through another member to a long turn, untested. | The test looks past members. |

The simulator runs a job in one piece, so a stop cannot end a batch between two turns there, as it mostly does on a real node. The second row is therefore rarer on real nodes.

To let long timers yield to every booking, for 30 or 500 ms past their time, gained nothing: 8 and 7 of 12 seeds of `sequences-beside-long-timers` failed, and none with the visit.

These are 22 workloads that had once failed, on 16 seeds each, before and after the fixes of the first four rows:

| | runs that failed | on time | refused | accepted misses after the warm-up |
|---|--:|--:|--:|--:|
| the start | 38 of 352 | 965,602 | 997,424 | 53 |
| with those | 21 | 965,052 | 997,989 | 38 |

Fresh workloads show no rate that has surely fallen, and the aim of none in 10,000 is not met:

| Fresh workloads | Code | With accepted misses | With late reports | With needless refusals or an inversion |
|---|---|--:|--:|--:|
| 5,000 from 2004000000 | 48287d8d | 7 | 1 | 1 |
| 5,000 from 2004005000 | with most of the fixes | 4 | 0 | 1 |
| 2,000 from 2004010000 | with all | 0 | 1 | 2 |

Three of those four misses have since been fixed. The last row's 2004010539 and 2004010817 fail at the start too, and neither they nor 2004011237 were traced.

What is left:

- **A full worker beside many groups.** In `testing/bugs/drills/groups-on-a-full-worker.toml` control is offered at twice a worker's time. Holds begin 20 to 45 ms behind their bookings, and a group that loses its own is booked past its deadline. 11 of 12 seeds fail.
- **A node's first large payloads** (2004001944). Its send window still has a low guess of the link's rate, so it holds a group's small entries for 20 ms behind a queue that does not exist. 2003011218 has such a commit too. To let small entries pass until the link has shown a queue was not tried.
- **A burst of hundreds of reports** on a full worker (2001600051). 6 of 16 seeds have late ones. 2004004136 has one late report at its start, which was not traced.

The simulator does not assert that the plan still fits. Overdue timers, best-effort work and members whose bookings have lapsed make a worker's plan late in runs where nothing misses. Such an assertion needs the accepted work in a plan of its own.

## Full threads

These are sums over four seeds of [limits-5's](bugs/0.8.0/limits-5.md) two simulated loads, of 995,000 operations. Each variant has the fixes above that had been made by then.

| | on time | accepted misses | late reports |
|---|--:|--:|--:|
| no further change | 560,616 | 110 | 566 |
| large sends are refused while large turns queue, which was kept | 623,312 | 96 | 245 |
| and large turns give way sooner by the stalls | 624,592 | 103 | 296 |
| and a group's hops allow for a sixth, a third or half of the node's lag | 604,502; 617,798; 558,381 | 85; 94; 84 | 211; 275; 206 |

Most misses that are left are of groups that were accepted in the load's first 100 ms, before the steps grew.

The real script of limits-5 ran once, on cores that it shared with the whole CI. It had no violation at 168,000 offered, and 39 late reports at 335,000, so it failed. Only 35,000 a second were on time, which says nothing on such cores.

## A test that was replaced

`a_shortage_of_processors_costs_bulk_then_normal_traffic_then_position_reports_and_not_lifts` wanted 60 to 90% of position reports on time at ten times the load. Three seeds had 85, 88 and 91% at the start, and now have 93, 88 and 89%. So it failed for delivering more. Its upper bound stood for position reports giving way before lifts, which it now asserts directly. Its lower bound is now 80%.
