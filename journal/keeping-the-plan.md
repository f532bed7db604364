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

With five, 496 runs had no miss. That margin applies only while the node's wake-ups keep queueing for a core, so one stall on an idle host costs what it did.
