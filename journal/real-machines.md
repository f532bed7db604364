# Stops on 200 separate machines

## The problem

On 20 two-core virtual machines every stop of `two-zones` was on time. On 200, at 397f9dc, 2.3% of the peak's stops
failed, with or without faults. A probe with one path and no failover lost 0.66% on the same machines a minute earlier.
So three paths and takeover did three times *worse* than nothing.

The machines' traffic goes through a tunnel in user space, which costs about 55 µs a packet and keeps packets in order.
Each set of machines is different: the probe lost 0.66%, 3.2% and 1.3% on the three that we used. Compare only within one.

## How we found the cause

A tracing build logged each bid, each tick that was late, and each receipt that came more than 13 ms after its stop.

- Ticks were rarely late, so the processes ran. It was their packets that waited.
- Bids clustered at three phases of a 2 s cycle, the same in two runs, and different for machines that had booted at
  different times. That is the platform's doing. We first suspected our own 2 s sweep of clock samples.
- In most failed stops a follower had bid between 10 ms before the stop and 5 ms after it, and the *new* leader's
  first receipt came at 18 to 22 ms.

**The simulator misled us.** We gave it independent stalls of each machine's network, and then episodes that slow a whole
zone (10b2f93; the next commit reverts it). With the first, takeover cut failures from 1.15% to 0.35%. With the second
it changed little (2.19% to 1.96%). Neither model charges for packets, so neither could show what follows.

Second set of machines, 24 s each. Two hosts' records were lost, so these are estimates from the other 90% of the stops.

| | stops failed | takeovers | urgent packets held over 4 ms |
|---|---|---|---|
| the peak | 6.5% | 583 | 18,889 |
| without its wide groups | 4.8% | 472 | 15,611 |
| the same with `takeover_delay = "50ms"` | 1.7% | 46 | 7,803 |
| the same with the default, at a twentieth of the load | 0.4% | 142 | 2,122 |
| the peak, with four further conditions on a takeover | 6.1% | 324 | 15,054 |
| those, without wide groups or real-time priority | 5.5% | 364 | 7,471 |

The four conditions: no vote for a bid that was itself slow, no vote before the voter has waited too, no bid once it is
too late for the stop, and longer waits for a second bid and for silence. They halved the takeovers and saved nothing.

Takeovers doubled the number of delayed packets. A new leader told all of its 25 peers and all 20 clients at once, and
they answered with repeats. That burst sat in the tunnel ahead of the receipts of the very stop that it was for. And the
follower that bids first tends to be the one whose own network is slow.

## What we kept

1. **A new leader announces itself after the stop**, and spread out. Most announcements then ride on the tick's packets.
   Clients that send only stops hear last, since they send to all three replicas anyway.
2. **The delay follows the network.** Each envelope's timestamps give how much longer it took than the best of its link.
   A node tracks about the 98th percentile of that for safety envelopes, and waits three times as long before it bids,
   up to 45% of the stop's deadline. The same figure stretches a sender's wait before it repeats a stop.

A first form let every envelope raise the estimate. A node that woke from a pause then took its own backlog for a slow
network, and the `stalls` scenario lost 6 of 4,967 stops where it had lost none. Now one stall counts once, and the second
follower in line does not wait longer than it did. In the simulator, three seeds each:

| | `stalls`: failed, takeovers | `rough-faults` |
|---|---|---|
| before | 0, 371 | 1, 214 |
| after | 0, 370 | 0, 124 |

Third set of machines, the peak for 24 s. With both changes 98.95% of stops were on time, against the probe's 98.65%, and
all lifts. A slip left the first host out of the four runs that followed, so they count only the traced stops of the other
zones, and are no more than a guide.

| | stops that failed |
|---|---|
| neither change | 146 |
| quiet announcements alone | 52 |
| both | 30 |
| both, with twice the allowance, up to 60% of the deadline | 36 |
| `takeover_delay = "50ms"` | 35 |

So takeover now costs nothing there, and gains little. In the failures that remain, several nodes of a zone or the sender's
own machine were slow together, which no second path avoids. The estimate also starts from nothing, and a quarter of the
failures came in the first three seconds.

## A lift that looked stale

The first full run of `peak-faults` there reported one `constraint` violation in 93,376 lifts. The finding gave no age, and
the records had gone with the machines. The plan showed a confirmation due 146.5 ms before its lift, far from any fault, so the
lift ran close to the 150 ms limit. Each host moves its clock by up to 50 µs twice a second, and the check compared two
readings with no allowance, while the runtime keeps only 15 µs in hand for drift. We estimate one such false alarm a run.

The check now knows its host's steps, counts apart any lift whose freshness turns on one, and gives the age of a stale one.
The next run had neither kind, so it neither confirms nor refutes the explanation. On one machine, where the clock is
exact, no run has had such a violation.

## Not tried

A stop makes its sender receive about 40 packets where 20 would do, and at 55 µs each that is a millisecond. A tick's
burst of 22 packets could wait for a stop that is passing. Either would shorten the median, not the stalls.

## With gateways

Two more sets of 200 two-core machines, both far noisier than the earlier ones. The probe ran beside each drill. Shares are % within 20 ms.

| set | code | run | braked | probe | confirmed | probe | lifts | cores | violations |
|---|---|---|---|---|---|---|---|---|---|
| A | | the probe alone | | 98.2 | | 99.0 | | | |
| A | 0.3.0 | `peak`, 25 s | | | 89.9 | 93.9 | 99.87 | 43.9 | none; it does not count missed acceptances |
| A | 1bcd75a | the same | | | 91.5 | 95.7 | 99.65 | 53.9 | 91 missed acceptances |
| A | 1bcd75a | `peak-equipment`, 60 s | 95.7 | 94.0 | 77.4 | 89.4 | 99.17 | 60.9 | 77 lost brakes, 14 missed acceptances |
| A | 1bcd75a | `busy-port` with gateways, 60 s | 89.8; carriers' own 69.8 | 87.1 | 46.7; carriers' own 19.7 | 78.3 | 95.04 | 97.9 | 323 lost brakes, 6 late reports |
| B | bcbb89b | `peak-equipment`, 60 s | 97.8 | 98.0 | 86.7 | 93.5 | 99.61 | 58.9 | 5 lost brakes, 93 missed acceptances, 1 late report |

Trips do what the probe promised: the brake is as good as the network allows. Confirmation is not. With gateways it fails twice as often as the probe's, and a late stop makes more work: 1,400 to 1,700 takeovers and 2,800 to 6,700 default stops a minute. We did not trace those hop by hop.

The lost brakes that the reports showed were all default stops, told 84 to 190 ms after their turn, so their machines had already braked for the trip. The times on set A pointed at a real fault: once a command had expired, it was repeated only every 100 ms, so one lost packet passed the bound. It is now repeated every 20 ms for 50 ms. Set B also has the cure for the needless repeats in [brakes.md](brakes.md#wrong-guesses). The sets differ, so neither gain can be read from this table.

A first merge of set A lacked six machines' records, and showed 610 lost brakes, most of them false. Merge only whole runs.

Some stops and group members were reported as `handler_failed` on both sets, though no handler fails in these drills. We suspect that a stalled virtual machine looks like a hung handler, and have not shown it.

## Four nodes on a host

Ten four-core machines with data on a loop device, and `peak` at a fifth of its size for 25 s. 0.3.0 raises its threads there, and 1bcd75a does not. They alternated, with no probe.

| | stops on time, of 482 | violations |
|---|---|---|
| 0.3.0 | 32.2%, 44.8%, 15.8% | none |
| 1bcd75a | 98.1%, 47.3%, 56.4% | 3 missed acceptances; 20 late reports; none |

Each pair gained, but only the first is near the target. From the fourth run on, both versions also lost a tenth of their other traffic, so the machines had probably become slower.

## Late confirmations with gateways, hop by hop

Forty two-core machines ran a fifth of `peak-equipment`, with data on a loop device. A scratch build wrote down each safety frame,
each stop's sync, and each cycle over 3 ms. One run has 684 stops, so a share of late ones says little, and the stages say more.

| stage, ms | any shard: p50, p99 | a stop's slowest shard: p50, p99 |
|---|---|---|
| to the leader's thread | 1.2, 4.9 | 1.7, 7.0 |
| from there until its entry is sent | 0.9, 3.5 | 1.3, 7.2 |
| to a follower's thread | 1.4, 3.7 | 1.8, 5.6 |
| that follower's sync | 1.4, 5.8 | 2.2, 8.3 |
| back to the sender | 1.1, 4.1 | 1.4, 4.5 |

Of the first ten late stops, five had the same story. The leader's thread was kept from its core for 5 to 8 ms, a follower bid at 6 to 10 ms,
and the old leader's entry came a millisecond after the vote. The takeover ended an attempt that would have landed at about 14 ms, and itself landed at 20 to 23.
A third of all watches also forwarded the stop, and each forward drew the entry again.

| change | by itself |
|---|---|
| A follower measures how long its leader's entry takes, and waits for the mean and six deviations, up to 45% of the deadline. The old estimate saw only the network, and this wait is mostly the leader's queue for a core. | With the next two: forwards 4,819 to 2,102 and 2,224, votes 241 to 118 and 117. |
| The second follower's trips leave behind the entries of the shard that its node leads. The first's still leave before any handler runs, so a handler that ends the process cannot keep a trip back. | No gain that we could see: that stage stayed at 0.9 ms. The delay is 1 µs, and a real clock has probably moved further than that before the first step, so the order may never have changed. |
| A leader does not send an entry again that is younger than a round trip. | Not measured apart. |
| A gateway calls its link lossy only if the first copy never comes. A repeat through another replica can overtake it, and a minute of repeats every 3 ms followed. | One run had 29,432 repeats before, but another 4,280; after, 5,538 and 4,347. |

Late stops did not fall: 10 and 4 before, 8 and 9 after. We had expected a third fewer. With takeovers out of the way, the same stops were late for the
cause behind them, cycles of 5 to 14 ms on a thread that was not raised. So one run changed the priorities every 1.7 s, on the same hosts, for 150 s:

| the node's I/O thread | gateways' threads | stops | over 15 ms | over 20 ms | p99 until the entry is sent, ms |
|---|---|---|---|---|---|
| ordinary | real time | 566 | 31 | 5 | 3.7 |
| nice -15 | real time | 551 | 35 | 3 | 3.4 |
| nice -15 | ordinary | 542 | 25 | 0 | 3.5 |
| **real time for a stop** | real time | 555 | 15 | 2 | 1.8 |
| real time for a stop | ordinary | 566 | 14 | 3 | 1.7 |

The thread that syncs was raised in none. So a node that has its host to itself raises its I/O thread on such a disk after all, and only nodes that share a host do not.
That whole run braked 99.90% and confirmed 99.48%, where the probe had 99.68% and 99.75%.

The drill did not measure stalls of the network, so it called every miss that one caused a broken admission. Hosts now send each other pulses.
