# Admission, dispatch and a flooded node

## The problem

One node is offered six cores of bulk. It must hold 50,000 accepted messages, miss none, and land every stop.

It must also keep its word under any other traffic. The sections below are in the order in which things were learnt, and
those from [A plan for each worker](#a-plan-for-each-worker) on describe what is built.

## First decisions

- **Demand in buckets whose width grows with distance.** A tree over exact deadlines is O(log n), but a few dozen
  buckets in one array are quicker, and rounding down errs on the safe side by at most a sixteenth of the slack.
- **Each priority may fill a share of the time** up to every deadline: 82%, 74% and 62%. The share limits how long the
  backlog is, not how busy the worker is; 62% of 5 s is 60,000 messages of 50 µs.
- **Push-back is a window on unanswered messages**, narrowed by refusals. A fixed pause after each refusal was
  rejected on paper: with a pause as long as the round trip, half of any flood gets through.
- **Turns run in batches of 1 to 2 ms,** and up to 10 ms for patient planning work, which urgent work cuts short. A batch that does not come back is forgotten, and its turns run again one to a
  job, which finds the one that hangs without looking into another thread.

## Following the bottleneck

`overload.toml`, 12 s, 20 processes on a shared and busy 32-core machine, one run each:

| change | stops on time | accepted bulk missed | takeovers |
|---|---|---|---|
| first working version | 86.2% | 110,489 | 240 |
| a new leader takes on its backlog in slices; a deposed one frees it on another thread; bulk is admitted against what the workers really got done | 98.4% | 5,445 | 117 |
| the same, a quieter moment | 99.4% | not kept | 40 |
| no ordinary batch is drafted while a stop runs; a channel's length is kept, not counted | 100% | 0 | 10 |

The last step came from looking for stretches of 3 ms or more in which the I/O thread never slept, and at what ran
in them. We expected snapshots. It was mostly dispatch: while a stop had an actor, each of its 300 waiting channels
was taken, set aside and woken again, *before* the stop's own job had left the cycle.

## A refusal that costs nothing

A refusal at an actor's own shard was logged with its payload, scheduled, and run as a turn of its own, so it cost about
as much as the send. Leaving the payload out of the entry would have saved only the bytes, and was not built. Instead a
batch carries *rations*, and the job runs the report straight after the turn that sent. Only the actor's state is
logged, as it would have been anyway. A lone turn is exempt, so that a report that hangs cannot get a message blamed.

## The flood's first second

With that alone, ten times the flood still failed, and the profile showed why. Before the first refusal came back, each
of 19 senders had logged and queued 600 ms of flood, and the receiver then had to refuse all of it one by one. Each
takeover in that time moved those queues again.

- Windows between shards are a quarter of what they were, and a receiver hurries its receipts at half a window.
- A sender refuses once its queue is *not clearing*. The first rule, 2,048 messages for 50 ms, refused 38,651 of 140,000
  in bursts of 20,000 that there was room for. So it now goes by the pace at which the queue drains.
- Piled-up bulk is admitted at a fixed rate and in small slices. At 100,000 a second a short run had 12 takeovers, and at
  60,000 it had 1; hand-overs were put off in the same change.

`overload.toml` and its tenfold copy, 20 processes on 32 cores, logs in memory, one run each. The first three rows ran
beside other work. Runs marked * last 9 s.

| after | flood | stops failed | stop p99.9, ms | accepted, then missed | worker busy | takeovers |
|---|---|---|---|---|---|---|
| rations | 1× | 0 | 11.9 | 3 | 77% | 16 |
| rations | 10× | 46 | failed | over 11,000 | 60% | 239 |
| shared chunks, windows, one estimate of pace | 10×* | 0 | 14.4 | 15 | 77% | 15 |
| batches of 10 ms, sliced intake and alarms (0ec425b) | 1× | 0 | 9.7 | 0 | 88% | 2 |
| | 10× | 0 | 8.2 | 0 | 88% | 6 |
| snapshots encoded in place (c35b4c8) | 1× | 0 | 7.3 | 1 | 85% | 3 |
| | 10× | 0 | 18.5 | 5 | 84% | 27 |

Lifts that their rule held are not counted as missed. `two-zones` had a p99.9 of 4.6 ms at 0ec425b.

## What held the node's own thread

We expected the snapshot's copy to be the last of it. Timing every step found these too:

| | stall | now |
|---|---|---|
| copying 60,000 messages for a snapshot | up to 22 ms | long queues share chunks of 64 |
| the allocator giving pages back | about 10 ms | another thread does it |
| alarms of a burst's messages, long gone, all due together | 7 ms | rung in slices |
| a new leader taking on one client's whole backlog | grows with the backlog | sliced, unless the stop's own sender has a share in it |
| a follower applying 200 ms of the flooded shard's outcomes | 3 ms | batches of about 512 messages, judged by the last batch; not timed again |

An incremental copy, patched from the undo journal, would cost the ordinary path nothing, but followers keep no journal of
committed entries. Chunks cost a short queue one branch.

## One estimate of pace

Two estimates learnt the same loss, one as a ratio and one for each turn. One ratio with two memories replaces them.
On `plain` at 1,000,000 a second, counting lost time once had 79,675 accepted messages miss in 4 s, and twice 10,785. Three
times had 152 and 346 at a later commit, against 1,634 and 1,496 for the two estimates. Less caution bought no throughput.

## Reserves, and bookings that cannot move

With no fault, accepted messages missed and control was refused beside bulk. All figures here are simulated, one run each.

| case | before | after |
|---|---|---|
| control at half a worker, beside a flood of bulk | 28% of control refused | none |
| a 30 ms bulk turn beside held control with 20 ms windows | 27 of 418 missed | none; the bulk is refused |
| a turn that sends 4 MB, beside 50 ms control | 3 missed | none; the large message takes 173 ms, up from 130 |
| idle actors beside a hot one, from the same client | 51% refused | 3 of 4,041 |
| `overload.toml`: peak backlog, and flood refused | 61,555 and 1,063,841 | 61,378 and 1,065,579 |

- **Shares follow the demand above them,** and a refusal shuts out lower priorities for 100 ms. In a model of one node, fixed
  shares gave a miss in 278 of 400 random workloads, and this design in none of 20,400. The model gives control a whole
  worker. We kept 82%, 74% and 62%, and the measured pace, since those were set on real machines and this was not run on any.
- **Demand counts when a turn runs.** Counting it on acceptance took a burst of 500 ms for a rate, and refused a 20 µs message with 10 s.
- **Held and long turns are one sequence, in a tree.** The finer buckets that it replaces knew nothing of order, so nothing
  could tell dispatch when a long turn must wait. Plain messages stay in the buckets, and skip the test while the backlog is under
  a 32nd of their time. Admitting took 526 million instructions in a short run before, and 519 after. Filling batches went from 296 to 311.
- **Each actor has its own plan when there are several workers.** A sum of its queue counted messages held for later, and
  refused 19% of a flow on a nearly idle shard. Giving actors a home worker, as the model does, would have meant a new dispatcher.
- **A large turn gives way at the last moment.** We did not try learning the time to log it as part of its handler's cost:
  one large sender would make that kind of turn long for every actor. Declared budgets for bytes are not built.
- **The bar on long turns needs two urgent messages.** With one, a lone message barred a 5 ms query for 2 s.

We expected the random workloads to find errors in the sums. The first that they found were in dispatch: a message that came during
its predecessor's turn waited for a tick, and a long turn waited for a batch of short ones although its own worker was free.

Not done: a send does not book its report's turn, which only counts as control's demand once it runs. A message is still batched
when that leaves no time to repeat a lost packet, since prompt receipts would cost processor time at the peak. With several
workers a long turn is booked as if they could share it, so among short ones that overload them it can start too late.

Of 1,000 random workloads that had not been used for any fix, two had a miss and one had needless refusals. They were not traced:
swarm seeds 2000010459, 2000010572 and 2000010389. Nor were 2000003014 and 2000003211. Seed 2000002908 seems to be the shared long turn.

## A plan for each worker

The six seeds above had one cause. The sums treated several workers, and the threads for long turns, as one faster worker, and no
order of turns need exist that does what such a sum promises. Each fix added a special case. So each actor now has a *home*, each
worker has its own plan, and the test in `schedule/plan.rs` is the only one. All six seeds passed at the first run.

In a model of one node, with 400 random workloads each, this design had no miss and fixed shares had one in 278. We left the model in three places:

- **Homes follow the work, not the type.** The model keeps every actor that declares a long turn on the workers for long turns. With
  one type of planner, its control messages would then wait behind other actors' 200 ms turns, or bar them all. Here an actor moves
  there only while it has a long turn, and its short turns are *guests* of a short worker while that one is busy.
- **Only rigid bookings are in the tree.** The rest stay in buckets, and the first 0.5 ms in one sum. The two are combined exactly: for
  each later bucket, the tree gives the latest start of what follows it. Held messages used to be in the buckets too, where one
  held for two minutes seemed due up to 2 s early.
- **A turn costs the longer of its time and its log time,** not their sum, since the log works while the next batch runs. That holds only
  if a batch is small beside the log's allowance. Our first version let one batch write 1.5 MB, and 3 to 9 of 880 accepted messages missed.

**Bytes.** A handler declares them, with 512 as the default. Programs that declare nothing still need a plan, so the bytes are also learnt. One turn
can raise the estimate about ninefold, so a handler that is always large is known after four turns, and a rare large turn does not make its kind long.

**Late reports after a large turn** could not be cured by planning. A turn that sends 20 MB takes longer to log than its sends' deadlines, and
a refusal in its record would log the payload too. So such sends are refused in the job. `large-turn-late-report` went from 50 late reports to none.

**A send's report** is not booked for each send, which would cost a look-up when it leaves and another when it settles. Sends count towards the
reserve for what is owed. A report that does fall due takes the first place that breaks no promise, as a timer does. Mixed workloads showed that
timers can use up that reserve, and a 2 µs report then waited 110 ms. So reports also have a 32nd of each worker, out of the eighth that every plan adds.

**Stops cost other messages time.** A stop undoes its actor's turns in the running batch if one began after it. With 6 ms deadlines at 91% of a worker,
7 accepted messages missed for that. A backlog now leaves room to run one batch again.

**The price.** Instructions for a twentieth of `peak`, simulated for 1 s without link-time optimisation, with other work on the data path in between:

| million instructions, for 20,300 messages | before | after |
|---|---|---|
| the test | 20.0 | 14.0 |
| logging and scheduling what is accepted | 60.5 | 46.5 |
| filling batches | 77.8 | 68.7 |

## One level of load

Five signals (crowding, level, harm, wariness, saturation) tried to tell a full machine from a noisy one by how late wake-ups were. We tried the mean
lateness alone, and it cannot be done. A tenth of `peak`, simulated, needs 1.5 cores:

| refuse while the mean wait is over | two cores: bulk carried | one core: 50 ms control on time |
|---|---|---|
| 0.5 ms | 29%, with a third of the cores idle | 99.4% |
| 1 ms | 95% | 98.1% |
| 1.5 ms | not run | 91.1% |
| the old signals | 100% | 97.1% |

So the node asks the kernel for the idle time of its cores, but only while its wake-ups are late. With that, two cores carry 99.6% of bulk, and one keeps 99.0% of control.
The spare that it aims for grows with the root of the number of cores, as the room that a queue needs does. A quarter of `peak` needs about 3.9 cores, and on three:

| | control, 50 ms | normal | bulk |
|---|---|---|---|
| spare of 0.1 √cores | 99.23% | 99% | 10% |
| 0.2 | 99.38% | 96% | 7% |
| **0.3** | 99.85% | 95% | 1% |
| 0.45 | 99.84% | 19% | 0% |
| 0.3, with late control sent promptly | 99.88% | 69% | 2% |
| 0.3, batching only once normal is refused | 99.67% | 62% | 3% |

Every stop and lift was on time in all six. On two cores every stop was too, but only 92% of that control. All bulk and normal traffic was refused there,
and control with the nodes' ticks still filled both cores. No policy of refusal can mend that. We had expected shedding to free more: most of the cost is in wake-ups, which it leaves.

Real processes are worse. A tenth of `peak` needed 3.2 cores, and was confined to cores that other work also used. Each figure is one run of 5 s:

| cores | stops, before and after | 50 ms control, before and after |
|---|---|---|
| 3 | 40 and 36 of 40 | 92% and 91% |
| 2 | 13 and 20 of 40, and 1 in another run after | 12% and 54%, and 16% in that run |

On two cores, 1 report came late before, and 4 and 47 after. So half of the cores do not keep the stops.

## Random workloads

5,000 seeds of single messages pass, at 0.15 core-seconds each. Of the first 1,000 with groups, timers, stops and large payloads, 12 failed at first and
one still did at c94dcbf: in 2000100847, accepted groups missed. It passes at 3c4b4bf. Those 1,000 were used for fixes, and two checks were narrowed on them. A timer's turn is now at
most 40 ms, since a longer one outlasts the bound on its own sends' reports. Flows with windows under 25 ms no longer count as refused for want of a worker.

Of about 450 further seeds that no fix had seen, four failed, and none was traced. In 2000101330 and 2000101360 accepted groups miss. In 2000101311 and 2000101432
one and two single messages do. In both of those the target shard's own actors send from timers, so look first at how timers are placed.

## What each mechanism was worth

One run each. "Real" is 20 processes on a machine that others kept full, so only large differences mean anything.

| deleted | by itself it was worth |
|---|---|
| pacing of piled-up bulk, at 60,000 a second | nothing at `overload`. At ten times that flood, a fifth to a quarter more of it was delivered, simulated and real, and stops were the same |
| pausing that intake when a batch came back | nothing that we could measure, in either |
| refusing control with little time under strain | harm: on one core it refused 977 of 47,938, and it refused lifts' commands |
| the 3% draw, 82/74/62%, the tempo's second memory and its 62% for equipment | not measured apart. No test or seed needed them once the plans were exact. `overload` holds 52,500 messages, down from 61,400 |
| a batch's share of the actors, and each actor's own plan | replaced by homes |

| kept | without it |
|---|---|
| admitting one batch's worth in a step | real `plain` at 400,000 a second delivered a quarter less, and sent 28% more bytes |
| a sender leaves a sixteenth of its backlog free | a modest sender beside a greedy one got 85 of 100. We had deleted the old modest share, and this is its simpler heir |
| stretching plans by the time lost | a shard with half a core misses what it accepts. All time but the handlers' counts three times. While only the time beyond the plan did, real `plain` at 700,000 a second had up to 49,000 accepted messages miss on a crowded machine |
| guests, the way back, bars, pressure, shares that follow demand, the guard on long turns, resting a patient burst | each has a planted fault in `crates/sim/mutants.toml`, and a test that finds it |
| quotas of outcomes | they bound a broken client's memory, and are no tuning |

## Still there

- The p99.9 of stops is 3 to 5 ms above that of `two-zones`. The slowest stops seem to be those that meet a takeover.
- A held message that is waitlisted is planned from its release, with no allowance for waking. No seed has shown it to delay an accepted one.
- Past its limit on a crowded machine, real `plain` still has accepted messages miss: 81 and 498 of 2.1 million in two runs, against 133 and 212 before this work.
- A large turn that declares nothing is over its budget, and its own sender's next messages can miss until its size is learnt.
- Memory rises for about 12 s after the backlog is full, to 220 to 340 MB, and then stays. The cause was not traced.
