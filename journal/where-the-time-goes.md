# Where the main job's time goes

## The question for 200 machines

One 32-core machine carries a quarter to two fifths of `peak-equipment`, so there every node waits for a processor, and that hides all else. Only a host for each node can show what a stop waits for at the full load when processors are to spare, and why its last machines are last. The job has 200 nodes, so no smaller cluster runs it at its size.

## Method

One whole run of [`peak-equipment`](../scenarios/peak-equipment.toml): 310 s, eight faults, plain release build. 200 virtual machines with two AMD EPYC cores, ext4 and an MTU of 1,500. Their packets pass through tunnels that run on those same cores, and the least round trip was 2 ms.

- **The limit** is measured, not derived. A bare probe ran on the same hosts at the same time, ten stops a second in each of two shapes. It sends only the packets, and makes only the syncs, that such a stop needs: to three replicas and on to 63 gateways, or to ten leaders, their followers' disks and back. It never repeats a packet or fails over, so a protocol can beat its tail.
- **Phases** are the drill's `phases`. They compare two hosts' clocks, which are bounded to within 7.3 ms and mostly much nearer. Confirmations are on one clock.
- **Shares of time** are from `bench/time_shares.py` on every host, for the last 30 s, in which no fault stands. The host's own figure includes the tunnels, the probe, the gateways and that script.

## f52c1c4b, before any work on speed

| | measured | the limit | |
|---|---|---|---|
| messages on time a second | 381,466 | 400,000 offered | 95.4% |
| cores | 52.7, or 138 µs a message | 5.4, from the 13.6 µs of a bare probe on one faster machine | 10 times |
| last machine braked: median; p99, ms | 7.9; 46.9 | 8.0; 50.8 | 1.0; 0.9 |
| stops not braked in 20 ms | 7.0% | 6.7% | 1.05 |
| confirmed: median, ms | 11.8 | 8.0 | 1.5 |
| stops not confirmed in 20 ms | 11.6% | 10.2% | 1.14 |
| bulk; normal; 50 ms control | 89.5%; 97.9%; 99.7% | | |
| groups of 4; of 300; lifts | 89.5%; 36.0%; 99.8% | | |
| takeovers; hand-overs | 3,447; 3,111 | about 16 of each, for eight faults | 200 times |
| promises broken | 62 accepted misses, 2 late reports | 0 | |

Each cell below is the typical stop, and then the slowest 1%, in ms after the button.

| phase | half of its 63 machines | 90% | the last | the tail, 90% to last |
|---|---|---|---|---|
| brake at the gateway | 4.4; 12.1 | 6.7; 26.2 | 7.9; 46.9 | 0.8; 26.8 |
| the actor's turn begins | 2.3; 9.7 | 3.2; 17.2 | 3.6; never | 0.1; never |
| its command at the gateway | 9.8; 22.4 | 13.6; 89.7 | 15.7; never | 0.9; never |
| sender holds every receipt | | | 11.8; late | |

| of each second, over 200 nodes | mean | 90% of nodes | most |
|---|---|---|---|
| computing | 13.4% | 18.7% | 25.5% |
| sending; receiving | 2.2%; 0.5% | 3.0%; 0.8% | 3.9%; 1.1% |
| writing and syncing, on a processor | 1.7% | 2.2% | 3.0% |
| falling asleep and waking; other kernel | 2.8%; 1.9% | 3.7%; 2.8% | 4.9%; 4.2% |
| the I/O thread queued for a processor | 4.4% | 7.4% | 18.3% |
| the I/O thread waiting for packets or timers | 77.8% | 92.7% | 100% |
| the busiest log blocked on the disk, beside that | 14.2% | 18.3% | 29.8% |
| times scheduled: the I/O thread; all others | 800; 830 | 1,094; 982 | 1,369; 1,133 |
| the host's two cores: busy; stolen | 41%; 4.6% | 75%; 10.6% | 91%; 58% |

**Why the last were last: slower machines.** In the 313 slowest brakes, the last gateway was 231 times on one of the 20 hosts that lost most time to their hypervisor, 23% on average. The first two lost 58% and 57%, and ended 77. Steal was sampled in the last 30 s only, so this probably understates it. The eight faults cost no brake. Turns and commands are last for another reason: over 1% of stops never ran on some machine, mostly refused as `deadline_too_short` (262) or `clock_too_uncertain` (134), or left unconfirmed (290). Their gateways then sent 9,750 default stops.

### What follows from it

1. **Brakes are at the limit.** The tail is the gateway's own host, which no protocol can route around. Nothing is to be won there but by loading those hosts less.
2. **Nodes mostly wait, so the losses are in coordination.** 5.29 of the 5.35 million failed messages were refused as `overloaded` by nodes that were idle three quarters of the time. So were 4,058 of 4,680 failed groups. [Delay must not pass for overload](noise.md).
3. **Leaders move 200 times more than faults explain,** and each move is a chance for a stop to be refused or unconfirmed.
4. **A packet costs more than the node sees.** A host is busy for 0.83 of a core, and its node for 0.23. Much of the rest is probably the tunnel, though it was not measured apart. Fewer datagrams, now 1.31 a message, would then count several times.
5. **On one machine the nodes are busy,** and must have less to do: 60% of their processor time is computing.

## The question for a second run

Congestion, groups, leaders and floods have all changed since, and each was judged in the simulator, under noise that we made up. Only the same 200 hosts' kind of noise can show whether the false refusals and the moves of leaders are gone. The simulator also has no stolen time, which a node may take for a shortage of processors.

## d139a296, beside the earlier build

This was another set of hosts, and a noisier one, so f52c1c4b ran again on it straight afterwards. The probe shows that both met about the same noise. Each is one run. The newer is a release build with fat link-time optimisation, which is now the default.

| | f52c1c4b | d139a296 | the limit, beside d139a296 |
|---|---|---|---|
| messages on time a second | 364,091 | 390,634 | 400,000 offered |
| cores; µs a message | 49.4; 136 | 45.5; 116 | 5.4; 13.6 |
| last machine braked: median; p99, ms | 9.5; 85.4 | 9.2; 75.3 | 8.9; 90.4 |
| stops not braked in 20 ms | 12.6% (probe 12.2%) | 12.0% | 11.3% |
| stops not confirmed in 20 ms | 14.3% (probe 18.3%) | 12.4% | 17.9% |
| bulk; normal | 80.0%; 94.0% | 94.9%; 99.0% | |
| control of 100 ms; of 50 ms; lifts | 99.95%; 99.49%; 99.62% | **99.89%; 99.39%; 99.50%** | |
| groups of 4; of 300 | 95.8%; 8.1% | 99.5%; 83.6% | |
| takeovers; hand-overs | 4,561; 4,010 | 3,276; 2,026 | about 16 of each |
| accepted misses; late reports | 132; 1 | 85; **21** | 0 |
| default stops | 12,200 | 11,018 | |
| largest node, MB | 194 | 170 | |

| phase, d139a296: typical; slowest 1% | half | 90% | the last | the tail |
|---|---|---|---|---|
| brake at the gateway | 4.5; 13.3 | 7.4; 32.5 | 9.2; 75.3 | 1.1; 50.5 |
| the actor's turn begins | 2.2; 10.4 | 3.1; never | 3.6; never | 0.1; never |
| its command at the gateway | 8.9; 22.5 | 13.1; never | 15.6; never | 1.1; never |
| sender holds every receipt | | | 10.7; late | |

| of each second, mean over the nodes | f52c1c4b | d139a296 |
|---|---|---|
| computing | 11.7% | 10.8% |
| sending; receiving | 1.9%; 0.4% | 1.9%; 0.4% |
| writing and syncing, on a processor | 1.5% | 1.5% |
| falling asleep and waking; other kernel | 2.5%; 1.7% | 2.4%; 1.5% |
| the I/O thread queued for a processor | 4.2% | 4.1% |
| the I/O thread waiting for packets or timers | 80.8% | 81.6% |
| the busiest log blocked on the disk | 14.0% | 13.5% |
| the host: busy; stolen | 42%; 8.3% | 43%; 7.2% |

**Why the last were last** is again a few hosts: six ended 170 of the 313 slowest brakes. But only 73 were on the 20 hosts that lost most time in the last 30 s, against 188 in the earlier build's run. Steal may move between hosts within a run, or there may be a second cause. Sampling it throughout would tell.

### What stands in the way

1. **Stolen time, probably.** No tick was short of links, so that fix held. 274,787 were short of processors, on nodes that were mostly idle, and 2.6 million messages were refused. The simulator's 100% was no guide here, since it has no steal. This is [noise-2](bugs/noise-2.md), and [was confirmed](stolen-time.md).
2. **Leaders.** The simulator's changes fell to a sixth, and these only to three fifths. Real hosts all stall, which is the case in which the simulator gained least too.
3. **Control got slightly worse** as more bulk was let in, mostly by `deadline_too_short` and `expired`. One run each cannot tell that from chance.
4. **Cost hardly moved.** A message of the peak still takes 43,500 instructions, and [`peak-fifth`](one-machine-runs.md) 0.91 of 0.7.0's time. The build's gains had been put at 0.85, and the cheaper step's on top of that, but both were measured on four shared cores. One machine, with every node queued for a processor, now carries half of the job where it carried a quarter to three eighths. [The floor](message-floor.md) and [the wake-ups](needed-wake-ups.md) say what is left.

### On a host that withheld more

`two-zones-equipment` of d139a296 also ran three times on another idle 32-core virtual machine. No run broke a promise, but all were incomplete. The earlier build was not run there.

| core-seconds withheld | braked % | confirmed % | on time a second, of 45,740 |
|---|---|---|---|
| 336 | 52.629 | 46.367 | 18,808 |
| 130 | 88.938 | 84.681 | 39,245 |
| 269 | 68.195 | 63.954 | 28,695 |

## The question for a third run

[Stolen time](stolen-time.md) no longer passes for a shortage on twenty hosts, and shards keep serving while their hosts stall. But twenty hosts carry one or two zones: they have no wide groups, no stop from far across the terminal, and a tenth of the chances to meet a bad host. Only all 200 can show whether the main job now reaches 399,000 messages a second with no broken promise, and what is left if not.

## c843d77d

One whole run on a third set of hosts, in a release build. No earlier build ran on this set, so the probe beside each run is the only measure of their noise. By it, and by stolen time, the two sets were much alike.

| | d139a296 | c843d77d | the limit, beside c843d77d |
|---|---|---|---|
| messages on time a second | 390,634 | 398,647 | 400,000 offered |
| cores; µs a message | 45.5; 116 | 44.0; 110 | 5.4; 13.6 |
| last machine braked: median; p99, ms | 9.2; 75.3 | 8.5; 75.1 | 7.5; 73.0 |
| stops not braked in 20 ms | 12.0% (probe 11.3%) | 11.6% | 10.7% |
| stops not confirmed in 20 ms | 12.4% (probe 17.9%) | 10.4% | 15.3% |
| bulk; normal | 94.9%; 99.0% | 99.53%; 99.91% | |
| control of 100 ms; of 50 ms; lifts | 99.89%; 99.39%; 99.50% | 99.96%; 99.70%; 99.65% | |
| groups of 4; of 300 | 99.5%; 83.6% | 99.6%; 96.1% | |
| takeovers; hand-overs | 3,276; 2,026 | 3,139; 2,065 | about 16 of each |
| accepted misses, unexcused; excused by stalls | 85; 580 | 0; 173 | 0 |
| late reports, unexcused | 21 | 2 | 0 |
| stops refused; unconfirmed | 497; 403 | **607; 500** | |
| default stops | 11,018 | **20,394** | |
| largest node, MB | 170 | **181** | |

The misses are not comparable: some work that was called `Accepted` now [runs without that word](stolen-time.md). The shares on time are.

| phase, c843d77d: typical; slowest 1% | half | 90% | the last | the tail |
|---|---|---|---|---|
| brake at the gateway | 4.0; 18.9 | 6.7; 36.7 | 8.5; 75.1 | 1.1; 49.3 |
| the actor's turn begins | 2.1; never | 2.9; never | 3.3; never | 0.1; never |
| its command at the gateway | 8.3; never | 12.2; never | 14.7; never | 1.2; never |
| sender holds every receipt | | | 9.9; late | |

| of each second, mean over the nodes | d139a296 | c843d77d |
|---|---|---|
| computing | 10.8% | 10.6% |
| sending; receiving | 1.9%; 0.4% | 1.9%; 0.4% |
| writing and syncing, on a processor | 1.5% | 1.5% |
| falling asleep and waking; other kernel | 2.4%; 1.5% | 2.3%; 1.5% |
| the I/O thread queued for a processor | 4.1% | 5.6% |
| the I/O thread waiting for packets or timers | 81.6% | 80.3% |
| the busiest log blocked on the disk | 13.5% | 12.8% |
| the host: busy; stolen | 43%; 7.2% | 44.5%; 7.0% |

**Why the last were last** is again a few hosts: six ended 156 of the 313 slowest brakes.

### What stands in the way

1. **Refusals by hosts that lose most of their time,** probably. 240,000 messages were still refused as `overloaded`, which is over half of the 1,353 a second that were not on time. Ticks short of processors fell from 274,787 to 34,743. [That guess was wrong](crowded-by-others.md): the sampler of time shares filled 61 hosts in the last 30 s.
2. **The hosts' own stalls.** Brakes are within 1.1 of the probe's, and [no protocol can mend most of the rest](cost-of-takeovers.md).
3. **More stops never ran, and that is not traced.** In over 1% of stops, half of the actors never ran them, and in over 0.1% half of the gateways have no brake on record for that stop. Neither was so before. Default stops nearly doubled. One sender's host that stalled for long would explain it, and so would a regression. [It was the former](stops-on-noisy-hosts.md).
4. **Cost.** [Fewer instructions](cheaper-messages.md) saved no time, since [ticks run cold](cold-ticks.md).

## The question for a fourth run

The third run's refusals came mostly from the script that measured its time shares, and a third of its late brakes from a gateway's thread that woke on a withheld core. Both are mended, but the second fix has run only on 40 hosts, and in another form. Only all 200 have wide groups, stops from across the terminal, and enough bad hosts. Does the main job now reach 399,000 messages a second with no broken promise, and are unbraked stops at most 0.7 of the probe's? And does one stop of the whole terminal fail at most twice as often as all zones' own stops at one instant? That has not been run on separate hosts since 0.7.0.

## 5e8e785c

One whole run on a fourth set of hosts, in a release build. **This set lost twice as much time to its hypervisors as the third,** 13.8% against 7.0%, and the probe failed over twice as often. No earlier build ran on it, so only the ratios to the probe compare with the third run. The probe sent 2,947 stops, and the drill 31,218.

| | c843d77d | 5e8e785c | the limit, beside 5e8e785c |
|---|---|---|---|
| messages on time a second | 398,647 | 397,393 | 400,000 offered |
| cores; µs a message | 44.0; 110 | 55.1; 139 | 5.4; 13.6 |
| last machine braked: median; p99, ms | 8.5; 75.1 | 12.7; 62.1 | 13.3; 78.4 |
| stops not braked in 20 ms | 11.6%, 1.09 of the probe's | 19.0%, **0.79** | 24.2% |
| stops not confirmed in 20 ms | 10.4%, 0.68 of the probe's | 41.4%, **1.12** | 37.0% |
| bulk; normal | 99.53%; 99.91% | 99.83%; 99.93% | |
| control of 100 ms; of 50 ms; lifts | 99.96%; 99.70%; 99.65% | 99.84%; 98.70%; 99.00% | |
| groups of 4; of 300 | 99.6%; 96.1% | 99.0%; 88.4% | |
| takeovers; hand-overs | 3,139; 2,065 | 3,491; 1,527 | about 16 of each |
| accepted misses, unexcused; excused by stalls | 0; 173 | 0; 897 | 0 |
| late reports, unexcused | 2 | 2 | 0 |
| stops refused; unconfirmed | 607; 500 | 1,685; 2,875 | |
| default stops | 20,394 | 47,271 | |
| largest node, MB | 181 | 182 | |

| phase: typical; slowest 1% | half | 90% | the last | the tail |
|---|---|---|---|---|
| brake at the gateway | 6.0; 23.3 | 10.1; 36.1 | 12.7; 62.1 | 1.6; 37.6 |
| the actor's turn begins | 2.7; never | 4.0; never | 4.5; never | 0.2; never |
| its command at the gateway | 12.7; never | 20.2; never | 24.3; never | 1.8; never |
| sender holds every receipt | | | 17.7; never | |

The time shares are of 30 s of a separate run with no faults, so that the profiler could not disturb the first.

| of each second, over the nodes | mean | 90% of them |
|---|---|---|
| computing | 12.3% | 22.4% |
| sending; receiving | 2.0%; 0.5% | 3.2%; 0.8% |
| writing and syncing, on a processor | 1.5% | 2.3% |
| falling asleep and waking; other kernel | 1.9%; 1.7% | 3.2%; 2.7% |
| the I/O thread queued for a processor | 4.7% | 9.5% |
| the I/O thread waiting for packets or timers | 79.6% | 100% |
| the busiest log blocked on the disk | 17.8% | 24.3% |
| the host: busy; stolen | 34.3%; 14.2% | 42.8%; 37.7% |

**Why the last were last.** Of 5,946 stops that did not brake, 3,718 found all gateways of one host late, 1,464 only some of a host's gateways, and 764 left a stalled button. Six hosts ended 1,463 of them. All but 32 met no injected fault.

| stolen from the button's host in that second | stops | not confirmed |
|---|---|---|
| under 5% | 13,087 | 26% |
| 5% to 15% | 6,903 | 35% |
| 15% to 30% | 4,449 | 44% |
| 30% to 45% | 3,130 | 66% |
| over 45% | 3,649 | 85% |

### The whole terminal's stop

On the same hosts with no other load, in three rounds of 10 s each:

| | presses | not all braked in 20 ms | not all confirmed | last brake: median; 90%, ms |
|---|---|---|---|---|
| one stop of all 1,260 machines | 163 | 99.4% | 100% | 45; 126 |
| all 20 zones' own stops at one instant | 150 | 91.3% | 100% | 30; 49 |

The aim was to fail at most twice as often, and 1.09 meets it only because both nearly always fail. Some host of 200 is nearly always stalled. The one stop is half as slow again in the median, and 2.6 times as slow at 90%.

### What stands in the way

1. **The hosts.** A zone stop needs the button's host and every gateway's host to run within 20 ms. The probe, which does nothing else, failed a quarter of the time. Brakes now beat it, as [the second I/O thread](stops-on-noisy-hosts.md) had on 40 hosts, though one run cannot show that the thread is why.
2. **Confirmations lost ground against the probe, and that is not traced.** The probe's median was 15.9 ms, so on this set a millisecond more moves many stops past 20 ms. The second thread cost up to that on 40 hosts. Both builds on one set would tell.
3. **Short deadlines, and no longer refusals for load.** Of 391,000 messages that failed, 255,000 were refused as `deadline_too_short`, nearly all of 50 and 100 ms, and 93,000 as `overloaded`, against 240,000 before.
4. **Wide groups** wait for the slowest of 80 hosts. 100 of their 189 failures lacked votes.
5. **Two reports were late again,** by 29 ms, to two carriers. So the checker's false alarm was not the whole cause, or not this one. They are not traced.
6. **Cost.** Nodes wait four fifths of the time here. On one machine, [spending slack on fewer ticks](slack-by-ticks.md) lost.
