# What a cold tick costs, and what could be had back

## The problem

`peak-fifth` was to take 0.6 of 0.7.0's processor time, and took 0.91. [Small trims](needed-wake-ups.md) had given little, so this was a search for a structural change. **None was found.** The measurements below say why, and what the best remaining steps are worth.

## Where the time goes

`perf` over the whole of an idle 32-core virtual machine (AMD family 26) under `peak-fifth`, at 0643c49c in the `checks` profile: 62 µs a message, and 20,400 wake-ups a second.

| | % |
|---|--:|
| nodes' I/O threads: own code; kernel | 62; 22 |
| clients' and gateways' threads: own code; kernel | 4.7; 3.8 |
| the nodes' other threads | 2 |
| within those: switching to a thread, and waking one or setting a timer, which leave the virtual machine | 5.6; 4.3 |
| within those: reading the clock, mostly as the scenario's own work | 7.5 |

One zone with parts of its traffic, on four shared cores, in two rounds side by side:

| traffic | messages a tick and node | cores |
|---|--:|--:|
| the four large kinds, at 0.5% | 0.1 | 0.25 |
| at 10% | 2 | 0.48 |
| at 50% | 10 | 0.73 |
| whole | 20 | 0.95 |
| with stops, lifts, groups and gateways | 20 | 1.38 |

So the cost has three nearly equal parts. **A tick that does each kind of work once** takes 450 µs. **A further message** takes 22 to 25 µs, of which the scenario's work is 4.5. **The wake-ups between ticks** are the rest. To reach 0.6, one whole part would have to go.

## Why there are no fewer ticks

A message of 50 ms waits one tick for its commit, and up to one more at its receiver. At 20 ms that leaves nothing for a late wake-up, and [15 ms already lost 5% of them](wake-ups-and-profiles.md#shedding-frees-little-and-nothing-cheap-frees-more). Committing such messages at once would allow 20 ms, but a prompt commit takes about 400 µs, which is what the tick saves. Planning shards alone could tick at half the rate, but they run the same code as the others, so that saves only their data: about 3%, by estimate.

## Why a tick cannot be warmed

A probe sleeps for 10 ms and then reads 1,024 scattered lines of private memory:

| ns a line | huge pages | small |
|---|--:|--:|
| one after another | 190 | 322 |
| sixteen at a time, with `prefetcht0` | 20 | 39 |
| with `prefetcht1` | **146** | 147 |
| with plain loads | 14 | 35 |

A second probe runs 7,500 lines of code once: 219 µs cold and 11 warm, or 30 + 49 if it loads them as data first. So the guess was that earlier tries at warming had used the hint that this processor ignores, and that a third of a tick was to be had. **That guess was wrong.**

Whole drills cannot show it either way: one build took 5.0 to 6.0 cores within minutes on an idle machine. So [a patch](cold-ticks.patch), which has the first six variants, draws a variant at random for each wake-up, and notes the thread's processor time until its next sleep. Twenty seconds of one zone then tell variants apart to about 0.6%. The figures are trimmed means of 1,800 or 3,200 ticks each, on four shared cores.

| at the start of each tick | its time |
|---|--:|
| nothing more than today | 1 (803 µs; 735 in the second run) |
| not even reading the replicas through | 1.017 |
| fetching what each word in a replica or leader points to, 760 lines | 1.007 |
| with the neighbouring lines; with the pointers in those | 1.017; 1.035 |
| loading the 2,000 hottest lines of code, from a profile | 0.975 |
| the 8,000 hottest, of 13,600 that a profile sees | **0.947** |
| fetching 8, 20 or 40 KB of the stack | 0.999, 0.992, 0.999 |
| fetching the top 2 or 6 blocks of each of the heap's shelves | 1.000, 0.983 |
| leaving out the standby's timer, which is not safe | 0.981 |

Only code pays, by 3% of the whole. It needs a list that fits one binary. A node could sample itself, but 100,000 samples cost it about a second, and need a system call that containers forbid. A profile-guided build does more, with no mechanism.

Data does not pay since there is no small hot set. By the registers at each sample, 39% of the binary's samples follow a load from the heap. The best 64 KB of lines in two thirds of a run covered 41% of those in the rest, and 512 KB only 62%. No function has more than 4% of them.

## What changed

In the simulator one zone asked for 182 prompt commits a second: 92 for groups, 48 for receipts and 42 for lifts. Each woke both followers, which with their answers and the drill's delays is about seven wake-ups.

**Slow streams' receipts are no longer hurried.** This is the [earlier patch](needed-wake-ups.md#measured-and-not-in-hurried-receipts), which gained about 3% of a node by itself. Its count no longer leaks for 32 KB or more at once, and the seed with a late stop beside large payloads now passes. One real zone woke 24,100 and 24,500 times in 5 s, for 25,400 and 26,700.

With the patch below too, and other work on the protocol, `peak-fifth` for 5 s on the idle machine, in turn with 0.7.0. Neither build has link-time optimisation, which [gains 7%](default-build.md#link-time-optimisation).

| | cores | wake-ups, thousands | button to brake, median in ms |
|---|---|---|---|
| 0.7.0 | 5.08, 5.16, 5.31 | 109, 107, 108 | 2.66, 2.68, 2.78 |
| this | 4.60, 4.61, 4.73 | 91, 91, 90 | 2.59, 2.59, 2.65 |

That is 0.89, so a release build should take about 0.83.

## Built and not in: waking one follower

[The patch](sparing-a-follower.patch) has a prompt entry wake one follower. The other gets its copy at once, but on the lazy lane, so it can take over as soon as before. It is woken if the commit is 2 ms late. That removes the objection of [the first count](needed-wake-ups.md#not-built), that a frozen follower would cost two ticks. The estimate was 3%.

Its first form spared a follower wherever the disks were quick, and was too bold:

| it met | and so both are woken |
|---|---|
| With 10 ms of jitter, 98.3% of 50 ms messages were on time for 98.7%, over six seeds. | while the network is uneasy, and for 5 s after a late commit |
| With 500 groups a second on one actor, 2 of 24 seeds had an accepted miss for 1, and so had the workload's own seed. Sparing only the start of such a row, 3 of 101 for 1. | while prompt entries come in rows, and in a shard with no lazy entries, whose followers have no sync to share |

So guarded, it passed the workloads, but one real zone on busy cores woke 23,900 times for 24,100 and 24,500. That is too little for a second chance that comes 2 ms later. Its own test of the saving also fails, with two answers for each entry: either a guard bites too often, or the test counts the ticks' answers. Next: count which guard refuses, in the simulator.

Seed 11 of `large-timer-beside-groups` has an accepted miss with or without either change, as at 0643c49c. It was not traced, and is probably [drill-6](bugs/drill-6.md).

## Not built

| option | worth | why not |
|---|---|---|
| Clock samples timed by the kernel's stamps, so that rounds and clients' questions wake nobody | 1.5% of `peak-fifth`, and about 5% of the whole peak, where 20 clients ask 200 nodes. By estimate. | **The best next step.** The objection was a step of the wall clock. But its offset from the raw clock can be read whenever a socket is found empty, and any change taken off the time unread. That changes what every deadline rests on, and needs its own swarm. |
| Huge pages for all of the heap | 1.5% in one short run, for 35 MB more | The allocator spreads 46 MB over 240 MB of addresses, so no thread can fill huge pages ahead of it within a node's 170 MB. |
| `epoll` | 0.8% | It needs Linux 5.11. |
| Setting the standby's timer once a tick, not twice | 0.5% | |
| Receipts that wait for a message to ride on | 700 of 6,950 lazy envelopes hold only receipts: 1% | The sender's repeat would come too late. |
