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

## After the fixes

3bb0684c against 7da2bb0e, on a new set of 200 machines with two cores each. All 15 runs are here, and each table has them in the order in which they ran. Speeds vary between runs, and processors by up to a factor of two between hosts.

| aim | 3bb0684c | |
|---|---|---|
| `mixed`: 396,000 messages on time a second | 408,713 and 409,638 | met |
| `mixed`: at most 1.6 datagrams a message | 3.48 and 3.51 | **missed** |
| `mixed`: unconfirmed stops at most 1.2 times the probe's | 1.14 and 1.22 | met once, **missed** once |
| 1,000 nodes: 380,000 on time | 285,846 and 310,862, with broken promises in both | **missed** |
| the peak no worse than on 7da2bb0e | 399,504 and 399,927 against 399,885 and 398,797 | met for messages; 1% and 5% more cores |

The probe's figures are its `trip-3/braked` and `leader-confirmed`. It makes only about 240 trips of each kind, of which 15 and 19 were unconfirmed beside 3bb0684c's `mixed`, so that ratio is uncertain by about a quarter. "Unjudged" cases came with stalls that the drill's own load may have caused, so "none" under violations does not clear them. Misses that a lift's rule demands are left out.

### `mixed`

It offers 416,660 messages a second, counting each member of a group or stop. The last run was profiled on ten hosts.

| | 3bb0684c | 7da2bb0e | 3bb0684c |
|---|---|---|---|
| messages on time a second | 408,713 | 390,009 | 409,638 |
| control of 55; 42; 32 ms, % | 99.4; 98.0; 97.0 | 95.4; 96.3; 96.4 | 99.4; 98.2; 97.5 |
| small groups, % | 97.4 | 95.0 | 97.8 |
| normal; small bulk; large bulk, % | 97.9; 96.7; 96.7 | 89.6; 85.8; 87.9 | 98.0; 97.4; 97.2 |
| the probe's stops braked in 20 ms, % (this day has no gateways) | 94.7 | 92.2 | 96.7 |
| stops confirmed in 20 ms; the probe's, % | 90.9; 92.0 | 83.9; 84.9 | 92.3; 93.7 |
| unconfirmed stops over the probe's | 1.14 | 1.07 | 1.22 |
| datagrams a message | 3.48 | 4.28 | 3.51 |
| cores | 85.5 | 112.3 | 84.8 |
| takeovers | 493 | 965 | 386 |
| violations | none | none | none |
| misses excused by stalls or faults; unjudged | 468; 55 | 1,250; 136 | 361; 39 |
| late reports excused; unjudged | 136; 0 | 1,287; 28 | 159; 0 |
| recovered: every actor answered at the end | yes | yes | yes |
| hosts: median busy; median stolen; most stolen, % | 50; 3; 56 | 64; 4; 51 | 50; 2; 59 |

Failed messages fell from 774,000 to 225,000 and 199,000, and control refused as `overloaded` from 124,000 to 3,900. What still fails is `deadline_too_short` (116,000 and 98,000, nearly all control), `overloaded` (99,000 and 87,000, 96% of it normal or bulk) and `expired` (10,000 and 14,000). Of the 551 and 464 unconfirmed stops, 473 and 371 reached everyone but were confirmed late. Stops improved no more than the probe beside them.

One thing got worse: the median of the 42 ms control rose from 12.5 to 15.5 ms, and that of the 32 ms control from 9.2 to 13.2 ms.

| of each second, mean of five nodes | 7da2bb0e, on the earlier set | 3bb0684c |
|---|---|---|
| computing | 27.0% | 22.9% |
| sending; receiving | 5.1%; 1.5% | 3.8%; 1.4% |
| writing and syncing, on a processor | 3.6% | 3.0% |
| falling asleep and waking; other kernel | 4.9%; 6.6% | 2.5%; 3.4% |
| the I/O thread queued for a processor | 20.8% | 9.2% |
| the I/O thread waiting for packets or timers | 47.9% | 61.2% |
| the busiest log blocked on the disk | 34.8% | 21.6% |
| times scheduled: the I/O thread; all others | 3,136; 4,442 | 1,924; 1,879 |

Jobs on workers fell from 2.5 million to 70,000, and the I/O thread's cycles from 18.8 to 8.9 million. The bytes sent hardly moved: 43.0 GB against 44.2.

### The harder form

`mixed` at 1.38 times the load, with 32 kB of state and another seed: 569,958 messages a second.

| | 3bb0684c | 7da2bb0e |
|---|---|---|
| messages on time a second | 525,005 | 246,434 |
| control of 55; 42; 32 ms, % | 97.3; 92.7; 89.7 | 48.8; 59.0; 83.9 |
| small groups, % | 92.1 | 58.0 |
| normal; small bulk; large bulk, % | 90.0; 82.9; 81.8 | 1.5; 1.5; 19.0 |
| the probe's stops braked in 20 ms, % (this day has no gateways) | 90.6 | 78.7 |
| stops confirmed in 20 ms; the probe's, % | 82.5; 82.8 | 52.7; 72.7 |
| unconfirmed stops over the probe's | 1.02 | 1.73 |
| datagrams a message | 3.29 | 3.42 |
| cores | 121.8 | 141.7 |
| takeovers | 790 | 2,801 |
| violations | none | `late_report` 26,894 |
| misses excused by stalls or faults; unjudged | 1,350; 440 | 2,164; 348 |
| late reports excused; unjudged | 883; 12 | 114,659; 72,571 |
| recovered: every actor answered at the end | yes | yes |
| hosts: median busy; median stolen; most stolen, % | 62; 2; 69 | 73; 7; 52 |

This day does collapse on 7da2bb0e, and 3bb0684c has 92% of it on time. Of its 1.31 million failed messages, 697,000 were refused as `overloaded`, 53,000 of them control, and 560,000 as `deadline_too_short`.

### `peak-equipment`

30 s without faults.

| | 3bb0684c | 7da2bb0e | 7da2bb0e | 3bb0684c |
|---|---|---|---|---|
| messages on time a second | 399,504 | 399,885 | 398,797 | 399,927 |
| position; proximity, % | 99.98; 99.72 | 99.97; 99.85 | 99.85; 99.81 | 99.98; 99.95 |
| route; planning, % | 99.96; 99.85 | 99.99; 100.00 | 99.79; 99.50 | 99.99; 99.93 |
| lift; hand-over; lane entry; re-plan, % | 99.73; 99.73; 99.93; 94.41 | 99.81; 99.80; 99.87; 96.27 | 99.70; 99.83; 99.87; 93.17 | 99.86; 99.87; 99.93; 98.76 |
| stops braked in 20 ms; the probe's, % | 97.9; 98.4 | 98.5; 98.4 | 97.9; 98.0 | 98.3; 98.0 |
| stops confirmed in 20 ms; the probe's, % | 94.6; 96.2 | 95.5; 96.6 | 96.4; 97.1 | 96.5; 96.6 |
| unconfirmed stops over the probe's | 1.42 | 1.33 | 1.21 | 1.03 |
| datagrams a message | 1.28 | 1.25 | 1.26 | 1.25 |
| cores | 45.2 | 43.2 | 42.0 | 42.5 |
| takeovers | 161 | 167 | 159 | 166 |
| violations | none | none | `late_report` 3 | none |
| misses excused by stalls or faults; unjudged | 7; 2 | 6; 0 | 8; 1 | 8; 0 |
| late reports excused; unjudged | 0; 0 | 1; 0 | 243; 0 | 0; 0 |
| late brakes excused; unjudged | 35; 0 | 21; 0 | 75; 12 | 0; 0 |
| recovered: every actor answered at the end | yes | yes | yes | yes |
| hosts: median busy; median stolen; most stolen, % | 28; 2; 52 | 27; 2; 51 | 26; 1; 49 | 26; 1; 52 |

The pairs disagree about which is better, and the two runs of 7da2bb0e differ by more than the commits do. 3bb0684c failed 13,327 and 5,185 messages: 7,346 and 3,378 as `overloaded`, nearly all planning, and 5,021 and 1,482 as `deadline_too_short`.

### 1,000 nodes

`thousand-fifth`: five nodes a host, 6,300 gateways and 404,177 messages a second for 50 s, with a kill, a pause and a zone's power loss. The first run was profiled on ten hosts. The rows for stops are those of a zone. Of the 34 stops of the whole terminal, none braked every machine in time or was confirmed, in any run.

| | 3bb0684c | 7da2bb0e | 7da2bb0e | 3bb0684c |
|---|---|---|---|---|
| messages on time a second | 285,846 | 291,844 | 299,794 | 310,862 |
| position; proximity, % | 83.6; 73.9 | 83.4; 74.9 | 84.4; 76.1 | 87.3; 79.6 |
| route; planning, % | 75.4; 62.1 | 76.5; 65.0 | 78.7; 68.1 | 81.3; 70.8 |
| lift; hand-over; lane entry; re-plan, % | 80.0; 75.7; 80.1; 0.0 | 80.9; 75.8; 80.4; 0.0 | 82.3; 76.0; 80.6; 0.0 | 84.1; 81.1; 84.2; 0.0 |
| stops braked in 20 ms; the probe's, % | 69.1; 61.1 | 68.4; 52.9 | 70.3; 54.1 | 76.5; 68.4 |
| stops confirmed in 20 ms; the probe's, % | 0.2; 63.4 | 1.6; 50.0 | 1.7; 52.9 | 0.6; 59.2 |
| unconfirmed stops over the probe's | 2.73 | 1.97 | 2.09 | 2.44 |
| datagrams a message | 3.93 | 4.35 | 4.46 | 3.81 |
| cores | 146.1 | 140.6 | 140.4 | 135.7 |
| takeovers | 7,933 | 7,288 | 7,189 | 7,764 |
| violations | `lost_state` 96 | `lost_state` 708 | `late_report` 2; `lost_state` 924 | `late_report` 5; `lost_brake` 6 |
| misses excused by stalls or faults; unjudged | 2,499; 1,664 | 2,357; 1,541 | 2,314; 1,551 | 2,035; 1,974 |
| late reports excused; unjudged | 275,604; 37,332 | 187,779; 13,834 | 146,455; 10,441 | 152,208; 28,397 |
| late brakes excused; unjudged | not checked | not checked | not checked | 48,131; 9,199 |
| recovered: every actor answered at the end | no | no | no | yes |
| hosts: median busy; median stolen; most stolen, % | 69; 6; 48 | 68; 5; 45 | 68; 5; 50 | 65; 4; 58 |

**Every run broke a promise, and there is no clear gain in messages on time.**

- `lost_state` here means that actors did not answer at the end, with every fault undone, while some nodes knew no leader of their shards. Whether state was lost is not known. Those three runs could not check `silent_loss` or `lost_brake`. After the first run of 7da2bb0e, two pairs of hosts had a full or silent tunnel, so the network may share the blame.
- The one run that recovered had six `lost_brake`. The five that the report lists are one replay of a zone's stop on node 5: its turn counted, and the gateways were told 144 ms later. The cause is not known, nor whether 7da2bb0e does the same.
- 3bb0684c is worse in both pairs in confirmed stops, takeovers and unjudged late reports. It is better in datagrams, retransmissions (1.6 and 1.4 million against 5.1 and 6.5) and overflowed datagrams (1.2 and 0.9 million against 6.8 and 6.9).

Of 3bb0684c's 5.4 and 4.1 million failed messages, 3.9 and 3.1 million were refused as `overloaded`, 597,000 and 488,000 of them control. Another 689,000 and 537,000 were `deadline_too_short`, and 610,000 and 512,000 `expired`. Of 4,975 stops of a zone, 3,038 and 2,894 were refused as `deadline_too_short`, and most of the rest expired.

| of a host's two cores, five hosts of 3bb0684c | `mixed` | 1,000 nodes |
|---|---|---|
| the I/O threads | 16 to 22% | 29 to 39% |
| the logs | 2 to 3% | 4% |
| the tunnel | 9 to 12% | 11 to 13% |
| the kernel's workers | 8 to 9% | 8 to 9% |
| idle | 51 to 62% | 23 to 42% |

The shares of single nodes are left out for this day. They show no running time for most I/O threads, which the hosts' profiles contradict.

### The whole terminal's stop

104 stops of 1,260 machines on 200 otherwise idle nodes, without the probe.

| | 3bb0684c | 7da2bb0e |
|---|---|---|
| stops braked; confirmed in 20 ms, % | 73.1; 14.4 | 67.3; 16.3 |
| button to brake, median, ms | 15.7 | 16.4 |
| datagrams a message | 20.63 | 19.38 |
| cores | 15.1 | 13.5 |
| takeovers | 46 | 103 |
| violations | none | none |
| misses excused by stalls or faults; unjudged | 0; 0 | 0; 0 |
| late reports excused; unjudged | 0; 0 | 1,413; 0 |
| late brakes excused; unjudged | 14; 0 | 0; 0 |
| recovered: every actor answered at the end | yes | yes |
| hosts: median busy; median stolen; most stolen, % | 11; 1; 40 | 10; 1; 41 |

One pair of 104 stops cannot tell the commits apart in braking. Of 3bb0684c's 89 unconfirmed stops, 64 reached everyone but were confirmed late, 20 stayed unconfirmed and 5 were refused. It costs more at rest: the nodes take 5.3 cores against 4.2, and the gateways send 10,600 datagrams a second against 7,500. In the peak's two pairs the idle nodes took 5.0 and 4.8 cores against 4.3 and 4.4.

## What stands in the way

- **Bytes.** `mixed` still sends 43 GB, or 3.4 kB for each message offered. That fills more than two datagrams of 1,500 bytes, so no packing reaches 1.6. Fewer bytes must cross the wire.
- **The hosts' stalls.** In each run the worst host lost 40 to 69% of its time to other tenants. Beside `mixed` the bare probe itself confirms only 92 to 94% in 20 ms, and Tidegate is within two points of it. That the same stalls cause the refusals for `deadline_too_short` is inferred.
- **Five nodes on two cores.** The 1,000 nodes take 21 to 24 cores at rest. Under load they have 7,200 to 7,900 takeovers, where the faults struck 12 nodes. The fixes changed neither. Nor do the hosts explain the stops: the probe confirms about 60%, and Tidegate under 1%.
- **Recovery and late brakes on 1,000 nodes.** One of 3bb0684c's two runs left shards without a known leader, and the other told gateways of a stop too late. Both have since been traced: [thousand-6](bugs/0.8.0/thousand-6.md) and [thousand-7](bugs/0.8.0/thousand-7.md).
