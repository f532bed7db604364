# When processors run short

## The problem

`peak-fifth` is a fifth of `peak-equipment`: 40 nodes and 252 gateways, on seven cores of a virtual machine. At four times its load, 0.5.0 carried 3,639 messages a second, braked 37% of stops and had 259 takeovers in 8 s. At the other end it refused too soon: the whole `peak` carried 284,047 of 400,000 a second on 27 of 32 cores.

The other 25 cores were busy throughout this work, and the host's speed wandered by a factor of three: 0.5.0 carried 51,000 a second at load 1, and 68,000 to 84,000 at load 2. So only large differences between neighbouring real runs count. Runs marked *simulated* use `[processors]`, repeat exactly, and charge nothing for a refusal. Every figure is one run of 3 to 8 s unless it says otherwise.

## The loops

1. **Shedding was slow, and stopped at control.** Its level moved by a fixed step in each tick, and starved nodes made 40% of their ticks. It rose three times as fast as it fell, so a host that was full in one reading of four kept refusing.
2. **Failing costs more than refusing.** A delivery takes about 50 µs, and a refusal in the job 5. At load 4, 2.1 million reports went through the log, and 0.8 million took the cheap way.
3. **Lateness was taken for death.** A takeover costs 18 ms of processor time and 70 datagrams. Followers bid for stops that were lost, and for silence that was their own stall.
4. **Raised threads did ordinary work.** A stop raises a node's thread, which then ran an overdue tick ahead of the stop's other nodes.
5. **Jobs that waited for a core were written off.** Their turns ran again one to a job, where nothing may be refused, so every send was logged.

## The prototype

Thousands on time a second, and % of stops confirmed, each change alone.

| change | load 2 | load 2.5 | kept |
|---|---|---|---|
| none (seven runs) | 18–25, 7–19% | 8–28, 0–24% | |
| a proportional term on tick lateness, reaching control | 47, 82% | 50, 76% | yes |
| late sends refused in the job; receivers refuse later than senders | 11, 1% | 10, 0% | yes |
| a follower that is short bids only if its leader is silent too | 26, 21% | 17, 12% | yes |
| no bids just after its own stall | 50, 56% | 15, 4% | in another form |
| a repeat budget of a tenth | 32, 40% | 11, 0% | no |
| back-off between default stops | 27, 21% | 18, 10% | no |

Dropping real-time priority for ordinary work braked 49% for 24%, but carried 466 a second for 2,961. Not raising starving threads, half the idle reserve and slices of 3 ms gained nothing. The prototype refused lifts with position reports: 28% were on time at load 4.

## The controller

`shedder.rs` takes each resource's excess over a bearable queue. It follows Breakwater and CoDel in controlling by delay, and in holding work at the sender.

**Heaviest first** is a cap on each kind's rate, so it needs no declaration. Whole ticks are refused, which saves whole packets. At load 4, 73% to 95% of lifts were on time in runs that carried 9% to 84% of position reports.

**Integral alone swung.** The first form rose and fell by 25 a tick at 100%. A trace showed a period of 1.5 s, over two priorities' ranges, because a refusal shows in the queue only later. It now adds the excess itself, sums more slowly, and falls slowly at first. That slow fall then kept control refused under bursts of noise, so in that range it rises and falls about equally: 31,560 for 23,777 a second beside a real-time burner, and 30,093 for 21,815 at load 4. Both are near the noise.

**How long a queue to bear.** Simulated, on four cores, at load 4:

| bulk, normal, control, ms | on time a second | 50 ms, % | groups of four, % | late reports |
|---|---|---|---|---|
| 0.5.0 | 147,931 | 99.8 | 100 | 13,060 |
| 1, 1.5, 2.5 | 179,739 | 94.8 | 70 | 23 |
| 0.7, 1, 2 | 167,698 | 97.1 | 89 | 0 |
| 0.5, 0.7, 1.5 | 169,618 | 99.0 | 97 | 0 |

We had blamed the prototype's loss of groups on receivers that refuse later. It is the queue: holds are booked by measured hops. We took 0.6, 0.9 and 2, since a real machine's ticks are later than simulated ones at any load. At load 2 that has 90% of groups on time, simulated, where 0.5.0 has 94% and carries 14% less. Three real pairs at load 2 and 1.2 had 76 for 67, 76 for 84 and 74 for 72.

## Each mechanism switched off

Simulated, on three cores, at load 4, with 56 stops. All braked 98% or more.

| off | on time a second | groups of four, % | accepted misses | late reports | kept |
|---|---|---|---|---|---|
| nothing | 111,537 | 90 | 54 | 250 | |
| 0.5.0 | 137,396 | 41 | 104 | 69,524 | |
| refusing control | 138,016 | 50 | 52 | 255 | yes: without it a real host has no brake at all |
| the proportional term | 106,510 | 83 | 72 | 5,667 | yes |
| refusing arrivals | 109,506 | 84 | 50 | 1,108 | yes |
| batching under strain | 77,857 | 72 | 177 | 4,555 | yes |
| reports' head start | 115,818 | 90 | 43 | 1,985 | yes |
| waitlisting by stalls | 113,307 | 86 | 973 | 568 | yes |
| its floor of 15 ms while shedding | 111,537 | 90 | 54 | 250 | **deleted** |
| lag in every wait | 119,423 | 97 | 53 | 62 | yes: real, without it and the next, 115 takeovers for 9 to 15 |
| the worst hop in every wait | 112,074 | 81 | 62 | 389 | yes |
| late sends refused in the job | 110,468 | 87 | 53 | 380 | yes: refusals are free here |
| the streams' throttle | 109,708 | 89 | 51 | 250 | yes: it answers a full worker, which this load lacks |
| the usual wait for an entry | 111,537 | 90 | 54 | 250 | yes: `rough-faults` has 33 takeovers without it, and 14 with |

The old level went, and so did the second mean of tick lateness, which `Delay` kept. Wake-ups are still averaged apart, only to decide when to batch. Using tick lateness for that changed nothing that we could measure, but it would also count a busy thread's own steps, and was not tried on tight deadlines. Batching for a second after a shortage gained nothing (111,401 for 114,565). Leaving out every second tick in the range of control was within the noise.

## Followers

With no takeovers, 61 of 8,520 entries for stops took over 4 ms to reach a follower, and one over 9 ms. A live leader and a paused one differ only in time, so the wait must go to where a takeover is only just in time, and only on a host that is seen to stall. That is Lifeguard's idea: a slow observer distrusts itself.

The first form measured that wait from the stop's arrival, and went on waiting for a leader that had been silent for 70 ms. It now ends with 45% of the deadline left, and a missed heartbeat cuts it to two round trips. Only a follower that has stalled takes that short cut. When every follower did, a test with 20% loss had late reports, as it has in one seed of twelve with 0.5.0: there a missed heartbeat says little.

**It has a price where the host is noisy and leaders die.** Half of `two-zones-equipment`, with a node paused twice a second and stalls of 10 to 50 ms, confirmed 97.7% to 99.4% of 350 stops in seven runs of 0.5.0, 92.9% to 94.9% in three of the first form, and 95.4% to 97.7% in six of the second. The second also braked only 98.3% to 100%, and 0.5.0 99.7% or more. That was not traced. The newer builds lacked link-time optimisation, and took 3.8 to 4.1 cores for 3.4 to 3.8. Simulated with four pauses a second, 631 of 634 were confirmed for 634, and all braked.

## A stop ahead of the tick

A node that is short puts off its tick for 3 ms after a safety envelope. At loads 3 and 4, six runs with it confirmed 81% to 97% of stops (mean 89), and six without 72% to 94% (mean 81). Simulated on two slow cores it confirmed 77% for 31%. It cost the 50 ms messages one point at load 2.

## The curve

Late builds on `peak-fifth`. The targets at load 4 are 95% braked, 80% confirmed, 90% of lifts, and 90% of load 1's rate.

| host | build | load | on time a second | braked, % | confirmed, % | lifts, % | takeovers |
|---|---|---|---|---|---|---|---|
| slow | this | 1 | 42,078 | 100 | 95 | 97 | 18 |
| | 0.5.0 | 1 | 64,896 | 100 | 98 | 97 | 17 |
| | this | 4 | 60,247 | 98 | 83 | 88 | 13 |
| slowest | this | 1 | 24,746 | 91 | 81 | 88 | 21 |
| | 0.5.0 | 1 | 40,229 | 100 | 88 | 95 | 27 |
| | this | 4 | 17,964 | 89 | 77 | 83 | 21 |
| | 0.5.0 | 4 | 5,720 | 16 | 0 | 1 | 230 |

Both pairs at load 1 favour 0.5.0, where an early one, on a faster host, had 79,833 for 51,198. The builds' optimisation and the host's wandering may explain that, but it has not been shown. On the slowest host a pause of 3 s took 5 s to recover from, and after a surge the shares never stayed above 70% for two seconds.

## Whole runs

`peak` on 32 calm cores, profile-guided, with the controller and the first form of patience: 399,992 a second on 22.0 cores, all 6,084 stops, 99.98% of 50 ms messages, 95.0% of groups of four, 5 takeovers and no violation. 0.5.0 beside it: 284,047 on 27.2 cores, and 189 takeovers.

## Open: a host that withholds its cores

The same build **collapsed for all 60 s** when the host withheld 473 of about 2,540 core-seconds in bursts: 172 a second, no stop, 3,039 takeovers, 10,341 jobs written off, and a third of all messages logged only to be refused.

Load 4 beside a real-time burner that takes a quarter of each core looks the same: 117 to 610 a second, about 750 jobs written off, and 115,000 of 577,000 position reports logged as too late.

| change | logged as too late | repeats | braked, % |
|---|---|---|---|
| none | 105,000 to 127,000 | 33,000 to 37,000 | 2 to 14 |
| a turn's size is judged after its refusals, and long turns may refuse | 115,000 | 23,000 | 3 to 11 |
| and jobs get 500 ms more | 13,630 | 7,731 | 40 |
| instead, turns that are tried alone may refuse, as may any late sender | 5,139 | 20,664 | 18 |

The first was our guess at the loop, and was not it. We kept it, since it stops a turn from being undone for bytes that are never logged. The second is kept, as five stalls, but only while most control is refused: three nodes that shared a core with eight busy loops had 47% on time with it, and 61% without. With both, the burner's run carried 7,438 a second and braked 44%. The third would leave a handler that crashes with nobody to blame.

That ends the loop, but not the collapse: there the timers and the refusals' own reports need more than the cores that are left. Two such runs also broke `lost_brake`: a default stop's command reached its gateway 335 ms after its turn, in the one that was read. A later build, still without these changes, collapsed in a whole `peak-faults` with 4,829 core-seconds withheld in 492 s: none of 31,218 stops, and 5,806 jobs written off. Its whole `peak-equipment`, with 172 withheld, braked 95.0% and confirmed 90.7%, at 165,826 a second with 1,721 takeovers. Neither has been repeated. Stolen time is not counted against a host's idle time, which is an untried lead.

[Crowded hosts](crowded-hosts.md) follows that lead. It also replaces the tick that is put off, and the five stalls.
