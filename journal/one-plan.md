# One plan for admission and dispatch

A day of short deadlines and states of 12 kB collapsed on 200 machines. `testing/bugs/finds/limits/loads.py mixed` is its small form.

## What a save is planned with

| | control refused with states of 128 kB | jobs a second on a node's workers |
|---|---|---|
| the highest of a quick estimate (0.8.0), on a host with stolen time | 4%, 23% | 833, 1,010 |
| the plain mean, there | 0% | 179, 164 |
| 0.8.0's estimate, on a quiet host | 0% | 397 |
| the highest of a mean over 16 ms of saving, there | 0%, 0% | 90, 86 |

The plain mean forgets slow saves during a run of quick ones, which is [overload-8](bugs/overload-8.md). A mean that is weighted by time keeps both: what must be bounded is the sum of the saves up to a deadline, and that is tens of milliseconds long.

## Lateness

Control that fails as `deadline_too_short` on a busy node must press on lower priorities, and a sender's hopeless deadline must not.

| option | why, or why not |
|---|---|
| Bar them for 100 ms at each such failure | Some control is late at any load. One in 1,000 on a node with 1,400 a second would refuse 13% of all else. Not built. |
| Count any failure on a node that is short | A sender could shut all others out with deadlines of 1 ms. |
| **Count a message that had 5 ms to spare when it arrived, and press by the share of those** | The node alone has made it late. The shedder already turns a pressure into a growing share of refusals, and refuses its own sends first. |

On twenty slow simulated hosts at 43,000 offered, one seed, the pressure took the messages on time from 21,334 to 30,968 a second, control from 56% to 87%, and late reports from 297 to 5. At 15,000 offered the run without it was the better one: 13,035 against 12,257. Runs there differ by that much with any change.

A message that has lost its time at its sender counts for nothing at its receiver. Only that sender's own shortage then refuses.

## Why accepted messages missed

[limits-5](bugs/0.8.0/limits-5.md) has the trace. The first guess was that admission lacked an allowance for the node's own thread. It was dispatch that did not keep the plan.

These are accepted misses and late reports in the simulator, for `mixed nodes=3 zones=1` on four cores each with `slowdown=4`, seed 3.

| | load 8 | load 16 |
|---|---|---|
| the start | 179, 1 | 342, 430 |
| saves by their mean, and the bars | 136, 0 | 240, 0 |
| batches by their likely time, and as long as the wait | 8, 9 | 26, 229 |
| no making way for timers, and expired messages passed over | 11, 32 | 30, 351 |
| with [shorter periods](short-deadlines.md), and large turns undone sooner | 7, 37 | 17, 272 |
| the same, without undoing them sooner, which is what was kept | 11, 18 | 21, 272 |

Seeds differ widely. Over three seeds and both loads, the start had 1,891 misses and 4,106 late reports, and what was kept has 74 and 562. Without large bulk, twelve runs had four late reports. Without groups too, eight had no miss.

The least length of a batch gains nothing with handlers of 2 µs. With 60 µs it took three seeds from 43,766, 41,487 and 41,780 on time to 50,575, 47,453 and 45,475, and their misses from 53 to 23.

[A patch](one-plan-switches.patch) has the trace and these, which gained nothing:

| switch | what it does |
|---|---|
| `gap` | Admission takes the worker to be free two waits later. |
| `yield` | An overdue timer goes behind the messages that it would make late. |
| `rep`, `repall`, `kept` | Reports of failures go first more often. |
| `ask` | Timers count towards the shares with their usual time. |
| `floor2` | A batch is twice as long as the wait. |
| `brief`, `briefall`, `nobg` | A batch ends where it would leave the node's own thread. On real processes half as many jobs left it, and no more was on time. |

## What a turn costs

`mixed` at 40,700 a second on ten nodes and three cores, by `perf` over the nodes' I/O threads and workers, with saves planned by their mean:

| | share |
|---|--:|
| the kernel | 17% |
| the clock, mostly the handlers' own work | 17% |
| `memmove` and `memcmp` | 9% |
| allocation | 7% |
| the leader's routing, schedule, executor and log | 11% |
| the replicated state, on all replicas | 6% |
| streams, network and encryption | 9% |
| groups | 1% |

Saves were the guess, and are not the cost: copying and comparing states takes about 2%. No caller of `memmove` has over 0.7%, and most move large payloads. Letting messages to large states be plain could save only part of the schedule's 3%, and was not built.

What stood out was the jobs that left the I/O thread, since each waits for a core twice. The drill's timers declare hundreds of microseconds and seldom need them, so a few of them made a job too long. These runs were taken in turn on a busy machine, whose noise decides much:

| | jobs on workers | on time, of 40,670 |
|---|---|---|
| the start | 5,054 | 38,555 |
| saves by their mean | 3,378; 2,852 | 39,322; 36,282 |
| batches by their likely time | 582; 1,178; 1,226 | 37,538; 40,510; 40,465 |

The profile is now flat. What limits this load is that ten threads queue for three cores, so that messages of 32 ms come late.

## On real processes, at 08d59b89

That commit also has the [shorter periods](short-deadlines.md). The whole CI was running on the same machine, so the runs are noisy. The start is 126486ea.

| | the start | now |
|---|---|---|
| `mixed` at 40,670 a second on three cores, in turn: on time | 29,834; 34,471; 38,381 | 35,764; 36,284; 38,520 |
| its accepted misses, all with stalls from its own load | 124; 66; 58 | 16; 14; 34 |
| limits-5's script at 167,573: on time | 42,404 | 87,842; 78,148 |
| its accepted misses after the warm-up, all excused; late reports that were not | 693; 114 | 74 and 34; 22 and 0 |
| the same at 335,269 | not run | 1,329; 112 |
| overload-8's script: accepted misses | not run | none in four runs |

These are limits-4's two curves, one run each. Misses and late reports are those that no outside stall explains.

| real: offered | on time | misses | late reports | simulated: offered | on time | stops | misses | late reports |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10,355 | 10,353 | 0 | 0 | 6,912 | 6,648 | 87% | 0 | 0 |
| 20,715 | 19,986 | 10 | 0 | 13,782 | 12,080 | 67% | 0 | 0 |
| 31,047 | 29,396 | 11 | 0 | 20,711 | 16,930 | 67% | 0 | 0 |
| 41,476 | 35,716 | 98 | 84 | 27,675 | 20,529 | 85% | 2 | 0 |
| 62,269 | 45,187 | 124 | 295 | 41,576 | 28,150 | 75% | 0 | 0 |
| 103,654 | 44,830 | 634 | 1,206 | 69,147 | 36,306 | 77% | 3 | 15 |
| 129,581 | 35,003 | 1,416 | 2,991 | 86,298 | 38,013 | 69% | 3 | 5 |

Every real stop was on time. The aim of no miss and no late report is not met. At the three highest real loads more is delivered than in 0.8.0's curve, and at the two highest more misses: that had 431 and 381, on another day. Those misses were not traced.

## A guard that came back

Skipping expired turns inside a job seemed to make `would_spoil_batch` needless. But that also kept a best-effort turn from *ending* late, which undoes its actor's accepted turns in the batch. Without it the pinned workload `late-turn-before-a-dear-one` missed a message, so it is back. Other seeds of that workload still miss one: 3 of 96 with the guard, 4 without, and 3 on 126486ea.

The guard as it had been then put one run of `a_node_that_keeps_losing_its_core…` over its bound, with 24 misses for under 20. It now acts only if the actor has a turn in the batch already, since there is nothing to undo otherwise. That passes both, but the counts show noise more than a gain. In that test's 48 runs, and 48 with the next seeds, the misses and the worst run's were:

| 7da2bb0e | 126486ea | no guard | the old guard | the narrow one |
|---|---|---|---|---|
| 70, 12; 55, 19 | 59, 18; 58, 18 | 35, 15; 93, 18 | 41, 24; 46, 16 | 31, 15; 93, 18 |

The three seeds of 96 above were counted with the old guard.
