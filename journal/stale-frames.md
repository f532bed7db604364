# A flooded leader refuses stale messages in runs

**This is not in 0.8.0.** The code, its tests, the manual's lines and a load program are in [stale-frames.patch](stale-frames.patch), which applies to the commit that added it. It softens the collapse, but misses its target, and not all of the tests near it were run. The open bug is [overload-12](bugs/overload-12.md).

## The problem

A leader takes arrivals in order, and a refusal costs it about as much as a delivery. So past its capacity every message waits until it is too late. Offered 1.5 million plain messages a second, three nodes of 0.7.0 on eight cores delivered 223 on time. The target is that at ten times its capacity a node delivers 80% of that capacity on time, and every stop.

## Three forms

| a leader that is behind refuses | result |
|---|---|
| 1. every frame that has used half of its time | 975,000 of the 1.5 million on time. By reading it is unsafe, as below, and refuses bursts and the queue after a stall |
| 2. only as many of those as its measured pace cannot get through | Bursts of 3,000 with 110, 130 and 160 ms fell from 57%, 75% and 65% on time to 42%, 58% and 62%. Probably the pace includes reading the burst, which soon ends, and each refusal throttles the sender |
| **3. the same, once it has been behind for the message's whole deadline** | Those bursts are exactly as without the patch. The cost is that a flood's first deadline gets no help |

The pace is the mean of the last eight steps that left arrivals waiting, less the slowest, so that one stall does not count. Only messages at the same priority or above count as the queue. For 100 ms after a run is refused, lower priorities are refused too.

The first form had four flaws, found by reading. The patch ends a run at such a message, and judges it by itself. None has a test yet.

- It refused the repeat of a message with an id, which is owed the first outcome.
- It refused a message whose predecessor on another track was unseen. Later messages rely on that one to wait, and could have run out of order.
- It refused alarms that another shard hands over, and did not log a sender's new epoch.
- It did not extend the stream's horizon by the refused deadlines. The patch does.

Stops, members of groups, large payloads and messages to which a rule may give other terms are spared as well.

## In virtual time

One client floods one node with control messages of 1,000 bytes and 50 ms, and sends 28 stops. Each process has two cores and a slowdown of 4. The node delivers 30,000 a second with none refused. Each row is one seed.

| offered a second | on time without | with | stops without | with |
|---|---|---|---|---|
| 35,000 | 3,521 | 14,417 | 28 | 28 |
| 60,000 | 228 | 14,015 | 25 | 26 |
| 75,000 | 0 | 14,124 | 1 | 28 |
| 300,000 | 0 | 0 | 3 | 1 |

With 64 bytes and a slowdown of 20, 80,000 a second gave 1,443 without and 30,208 with, where 40,000 gave about 37,000. **At ten times the capacity it does not help.**

## On real processes

The patch's `bench/bare` ran three nodes and two clients on four cores, with 20 ms, for 2 s each, alternately. The machine's load average was 40 to 55 on 32 cores, and in the last row compilers shared those four. Even 150,000 a second did not fit, so the figures show only a direction, and the first form's 975,000 was not repeated.

| offered a second | on time without | with |
|---|---|---|
| 150,000 | 18,943 | 25,087 |
| 300,000 | 10,767 | 47,470 |
| 600,000 | 0, 0, 0 | 22,046, 23,444, 12,494 |
| 800,000 | 0, 0 | 0, 12,843 |

In every run each send had exactly one final outcome, and each counter had as many turns as were reported delivered.

## What was run, and what is left

These passed with it: the 111 contract tests that match `overload`, `backlogs`, `uneven`, `floods`, `plain`, `send_ids`, `order`, `step_work` and `slices`; the drill's `processors` and `flood`; and `tuning` and `workloads` but for one each. **`workloads::nothing_that_is_accepted_misses` failed.** It also fails in the same build with the refusal switched off, where one accepted message misses. The output with it on was lost, so the two were not compared. The new test at twice the capacity asserts what the table shows to fail without the patch. The one at ten times is expected to fail.

- Trace that failure. Run `tuning::a_stop_passes_large_payloads_on_any_seed`, which was stopped unfinished, and the other tests, Clippy and the budgets. `bench/bare` was compiled with `rustc` alone, so its manifest is untried.
- Test bursts, stalls, takeovers, the order of priorities, and the four flaws.
- Measure on an idle machine, beside the first form. The third may be too careful.
- Make the sender slow down on `expired` and `deadline_too_short` while much is open. That is the guess for ten times the capacity.
