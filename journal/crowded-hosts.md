# Crowded hosts: what lateness bred

## The problem

With [the controller](short-of-processors.md) in place, `peak` still carried 172 messages a second and no stop when its host withheld a fifth of its time. `peak-fifth` at load 4 braked 73% of stops and did not recover from a pause.

## Method

`peak-fifth` on seven cores of a virtual machine whose other 25 were always full. Builds were incremental, without link-time optimisation. **The host's speed wandered by more than most changes gain:** the starting build carried 36,000 to 79,000 a second at load 1, and 21,000 to 128,000 at load 4. So most changes were switched on and off every 2 s within one run of 16 s, which gives about 150 stops a side. Those are marked *paired*. Four points of stops are noise even there, and the controller's state carries over from one side to the other.

A *burner* is a real-time thread on each core that takes a share of it in random bursts of about 3 ms. Unlike stolen time, the kernel sees it. The simulator has no model of stolen time.

## Four loops

**1. The controller was blind.** It acts only while the host has no idle core, and a virtual core counts as idle until its host lets it wake. One run showed 1.07 cores idle, 0.40 stolen and 6.2 busy, of seven. Stolen time is now taken off. That this is what struck `peak` is inferred: no host withheld that much while we looked. Blinding the controller on purpose, at load 2 beside a burner of a quarter:

| | braked, % | confirmed, % | takeovers | jobs written off |
|---|---|---|---|---|
| before | 93 | 82 | 31 | 59 |
| before, blind | 49 | 13 | 136 | 547 |
| with loops 2 and 3 cut | 97 | 82 | 4 | 4 |
| the same, blind | 90 | 65 | 26 | 10 |

**2. Raised threads worked off their backlogs.** Safety datagrams lay unread for up to 570 ms, nearly all at threads that *were* raised. Threads of one real-time priority do not preempt each other. A late stop brings repeats, which keep more threads raised, and the watchdog raised every thread whose tick was 12 ms late. Now no ordinary job begins while a crowded node's thread is raised for a stop, and the watchdog waits 50 ms once control is being refused.

**3. Threads that only lacked a core were replaced.** The standby started a new thread 50 times a second, and left the old one, which nothing raises, with its actors or the log. Jobs were written off and run again one to a job, where they refuse nothing.

| paired | load | confirmed, %: off | on | also |
|---|---|---|---|---|
| held jobs, exact raising, patient standby and patient write-offs together | 4 | 81 | 89 | datagrams unread for 40 ms: 262 to 7 |
| held jobs alone | 4 | 87 | 93 | lifts 85 to 79 |
| | 2 | 98 | 100 | lifts 94 to 97 |
| the watchdog's 50 ms | 3, burner of a fifth | 83 | 92 | |
| | 4 | 87 | 92 | lifts 73 to 80 |
| | 1 | **98** | **91** | groups 76 to 65, so it now applies only while control is refused |

The standby and the write-offs were not paired alone. In whole runs of 6 s at load 4, overtaken jobs fell from 163–342 to 18–35, and written-off ones from 32–45 to 0–3.

**4. Late stops bred default stops.** This is the loop that sustains itself. With gateways one priority above nodes, which stands for gateways on machines of their own, a burner gave 8 to 142 messages a second and 0 to 1% of stops, with no core idle. A count of envelopes by kind showed why: 3,300 repeats of default stops and 2,500 answers to repeated trips a second, beside 170 real stops. One late stop brings 63 default stops, and each went to three replicas ten times a second.

| load 2, burner of 35%, gateways above nodes | on time a second | braked, % | confirmed, % |
|---|---|---|---|
| loops 1 to 3 cut | 8 | 3 | 0 |
| default stops on the lazy lane, to the leader alone | 558 | 32 | 8 |
| **they back off, and a tripped machine's command is repeated slowly** | 6,235 | 67 | 50 |
| the same in a later run, with trips repeated slowly too | 2,469 | 38 | 18 |
| the final form, in a still later run | 426 | 31 | 10 |
| the lazy lane and the back-off together | 1,954 | 37 | 16 |

There the ticks, the timers and the stops need more than is left, so no row is good, and the cliff has only moved. With a burner of 30% the final form confirmed 52 and 77%, and the starting code 53%. The first back-off lengthened each message's patience. A test then showed that it did nothing once one default stop was past its deadline, since the question about that one carried them all. It now lengthens the stream's wait.

## Refusing too much

At load 1.3, 90% of bulk was refused with 1.3 cores idle. Stops come in bursts, and the level rose by up to 80 a tick but fell by 3. Falling by 12, as it did for control, gave 42% of bulk for 25% and 71% of normal traffic for 64%, paired, with control unchanged. A fall of 30 gained nothing more. Capping the rise too gained as much again at load 1.3, but would slow the answer to a surge fourfold, and was left out.

## Lost, deleted and kept

| | measured | |
|---|---|---|
| putting off the tick for a stop | with held jobs, paired: 90 for 91, 92 for 91 and 80 for 84% confirmed | **deleted**. It also put a zone's ticks in step. Simulated, where jobs are not held but only lowered, it went both ways: 52 of 53 without it for 44, and on slower cores 6 for 21 |
| five stalls more for a job | | replaced by asking whether the job has used its time |
| batches of at most 0.6 ms, so that all run inline | 29% of position reports for 42% | lost: a batch has a cost of its own |
| batches of up to 3.2 ms inline | 15% for 13% | built and removed: beside eight busy loops, simulated, 33% were on time for 47% or more, since a second thread doubles a node's share |
| no background rank for planning | within the noise | not built |
| slices of 3 ms | whole runs seemed to gain; paired, 90 for 95 and 96 for 100% | lost |
| leaving out a tick that follows a late one closely | 95 for 88, then 86 for 89% | not built |
| bearing three times the queue | 82% confirmed for 90%, and 718 late reports | lost |
| refusing sends with under 0, 2.5 or 3 ticks left, not 1 | no clear gain either way | unchanged |
| no refusing of arrivals | 89 for 97% | kept |
| no pressure from a restless thread | no change here | kept: it is for nodes with a core each, which this load lacks |
| long turns may not refuse their sends | no change here; simulated with timers of 3 ms, 0.7% on time for 39% | kept, with a test |

## Where it stands

`bench/overload.py` **does not pass** on this host. Its two runs, before and after the watchdog was narrowed:

| load | on time a second | braked, % | confirmed, % | lifts, % | takeovers in 8 s |
|---|---|---|---|---|---|
| 0.5 | 40,510; 37,383 | 100; 98.1 | 100; 95 | 100; 98 | 5; 10 |
| 1 | 51,868; 50,536 | 100; 100 | 98; 96 | 93; 98 | 10; 12 |
| 2 | 34,876; 67,023 | 94.8; 98.7 | 85; 94 | 68; 91 | 8; 4 |
| 4 | 38,978; 64,395 | 96.8; 97.4 | 88; 91 | 68; 77 | 5; 5 |

The second was back 2 s after the pause, and at once after the surge. In the first, position reports stayed near the 43 to 72% that they had before the pause, which the check takes for no recovery.

**Beside a burner of a quarter at load 2, this build carries less than the starting one:** 17,452 and 23,554 a second for 35,477 and 31,253, and 75 and 74% of lifts for 87 and 89. It braked 92% for 87 and 91, and confirmed 83% for 75 and 80. Held jobs and the longer patience are the suspects, but the build also has the plain path, and they were not told apart. Lowering the thread at once instead of holding the job gave 67% of lifts for 60, and 67% of stops for 69, paired, and is the next thing to try.

In some twenty runs of its variants at load 4, 96 to 99.7% of stops braked, 82 to 98% were confirmed, and 67 to 93% of lifts were on time. The starting build had 73 to 99, 65 to 94 and 76 to 94. So stops gained, and **lifts paid for some of it**: ordinary work no longer borrows their rank.

The rate at load 4 is arithmetic. From the curve, about 2.9 cores go to ticks and stops, and 250,000 refusals of about 8 µs take two more. The profile is flat. Only cheaper ticks and refusals can move that.
