# Two days that collapse on 200 machines

## The question

On 200 machines 0.8.0 carries the peak that it was tuned for. A day of short deadlines at the same rate had 172,000 of 400,000 messages a second on time, and 1,000 nodes with their gateways had 157,000. One machine repeats some causes, but it cannot carry either load, and its packets cost a tenth as much. That those causes explain the 200 machines is inferred. So: does `mixed` collapse there on 7da2bb0e, where does its time go, and how much of that do the fixes win back? Both days need all 200 hosts, as their cost lies in the number of peers.

## Method

200 virtual machines with two AMD EPYC cores, ext4 on a loop device, an MTU of 1,500 and a least round trip of 2 ms. Their packets pass through tunnels that run on those cores. Release builds, `drill-host --real-network`, with the bare probe of [the earlier runs](where-the-time-goes.md#method) beside each drill. `mixed` is 30 s of control with deadlines of 32 to 55 ms, senders in step, 1,850 small groups a second, planners with 12 kB of state and bulk of up to 240 kB: 400,000 operations a second.

## Before any fix

One run each, in turn, on one set.

| | 7da2bb0e | 126486ea | the limit |
|---|---|---|---|
| messages on time a second | 382,928 | 377,188 | all that were offered |
| control of 55; 42; 32 ms, % | 94.8; 95.8; 94.7 | 94.0; 94.9; 93.9 | |
| normal; small bulk; large bulk, % | 86.9; 80.2; 84.5 | 84.5; 77.1; 81.0 | |
| stops confirmed in 20 ms, % | 79.4 | 76.8 | the probe's: 80.3 and 76.5 |
| a stop's median, ms | 12.8 | 13.6 | 11.5 and 11.0 |
| cores | 114 | 114 | the peak takes 49 |
| datagrams a message | 4.24 | 4.22 | the peak takes 1.3 |
| bytes sent | 44.0 GB | 43.7 GB | |
| jobs on the I/O thread; on workers | 4.8; 2.8 million | 4.8; 2.9 million | |
| takeovers | 1,249 | 1,213 | none, as there was no fault |
| late reports with no excuse | 0 | 6 | 0 |

| of each second, mean of five nodes of 7da2bb0e | |
|---|---|
| computing | 27.0% |
| sending; receiving | 5.1%; 1.5% |
| writing and syncing, on a processor | 3.6% |
| falling asleep and waking; other kernel | 4.9%; 6.6% |
| the I/O thread queued for a processor | 20.8% |
| the I/O thread waiting for packets or timers | 47.9% |
| the busiest log blocked on the disk | 34.8% |
| times scheduled: the I/O thread; all others | 3,136; 4,442 |
| all 200 hosts, median: busy; stolen | 65%; 4%, and 61% from the worst |

So `mixed` does not collapse there, but loses 6% in the wrong order. Of 978,000 failed messages, 706,000 were refused as `overloaded`, 133,000 of them control, while 85% of the large bulk passed and only 3% of the ticks were short. Nearly all the rest were control that was refused as `deadline_too_short`. On one profiled host the node took 29% of the two cores, the tunnel 13% and the kernel's workers 9%. Bytes alone explain about half of the datagrams: 3.1 kB cross the wire for each message.

A harder form, `peak-equipment` and the 1,000 nodes also ran on that set. Their results were lost: together they were too large for one transfer, and the machines were given back before that was noticed.
