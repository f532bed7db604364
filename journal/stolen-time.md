# Stolen time is no shortage

## The problem

On [200 virtual machines](where-the-time-goes.md#d139a296-beside-the-earlier-build), nodes that were idle 82% of the time refused 5% of bulk, and counted 274,787 ticks as short of processors.

## What the raw results show

Each host's result holds its node's counters, and every stall that the drill measured: stolen time in each 200 ms, and each sleep that overran by over 0.5 ms. So the cause can be tested on the run itself.

| hosts, by stolen time | stolen | short ticks a second, of 100 | node's cores |
|---|---|---|---|
| the calmest 40 | 0.8% | 0.4 | 0.22 |
| the next 40 | 2.4% | 1.1 | 0.22 |
| the next 40 | 4.5% | 3.7 | 0.21 |
| the next 40 | 7.4% | 5.7 | 0.21 |
| the worst 40 | 17% | 11.2 | 0.20 |

Over the 200 hosts, short ticks correlate with stolen time at 0.71, with the node's own processor time at −0.12, and with how busy the host was in the last 30 s at 0.08. The hosts that were over 80% busy then were mostly other ones in the next run. The two that lost half of their time were busy for a quarter of it.

Stolen time comes in spells of 5 to 60 s, and moves between hosts. 30% of all periods of 200 ms lost 10 ms or more, 10% lost 50 and 2.7% lost 100. Within a spell it comes as short freezes: of 50 sleeps a second, 0.7 overran by 5 ms, 0.18 by 10, 0.015 by 30 and 0.001 by 80.

## The simulator's model

`sim/src/steal.rs` draws a share for each spell, as 0.6 times a uniform number to the power 7.6, which has those three percentages. Freezes have a Pareto tail. A frozen host also takes no packet, since a guest dates one only when it runs. The model freezes all of a host's cores at once, which real hosts do not, and no handler sees a freeze that falls inside its job.

Nothing but the processors' speed was fitted to the drill's results:

| | 200 real hosts | `stolen-time`, seed 1 |
|---|---|---|
| cores a node | 0.21 | 0.22, with the gateways |
| bulk; normal; 50 ms control, % on time | 94.9; 99.0; 99.4 | 90.7; 98.9; 99.7 |
| their medians, ms | 113; 52; 20.5 | 96; 51; 21.0 |
| stops braked; confirmed, % | 88.0; 87.6 | 88.0; 99.5 |
| short ticks, % | 4.4 | 8.1 |
| takeovers a node and minute | 3.2 | 3.9 |

Confirmations are far better than on the real hosts, whose disks and tunnels stall too.

## The question for real hosts

The model knows only what we put in. Does a mostly idle node on a real virtual machine still refuse, once stolen time no longer counts against it? And what had an accepted message met, there, when it missed? One machine cannot say, since it is full and loses little time. Twenty hosts carry two zones at the peak's load for each node.

## Three ways in which steal passed for a shortage

1. **It was counted twice.** On these guests idle, busy and stolen ticks add up to the time that has passed, so idle time already lacks what was stolen. We took it off again, and a host that was busy for a quarter of the time looked full once 30% was stolen. The [guest for which that was written](crowded-hosts.md) counted a waiting core as idle. Idle time is now the lesser of the idle ticks and what the busy and stolen ones leave, which is right for both, and it is judged against the time that was given.
2. **Catching up looked like a queue.** A freeze of a thread that is awake is a period without rest, and one such period refused bulk. After a long freeze the host really is full, until the backlog has gone by itself. A shortage now begins only after three such periods, or once the host has been full for four times as long as was stolen, up to 300 ms. With nothing stolen a full host counts at the first reading, as before, but a thread without rest counts 40 ms later.
3. **Late wake-ups made everything wait for ticks,** even messages that would then be late. That saves processor time, which a host with a third of its time idle does not need.

Each by itself, in `stolen-time`:

| seed 1 | bulk; normal, % | short ticks |
|---|---|---|
| before | 90.70; 98.89 | 3,232 |
| idle time within the given time | 99.985; 100 | 34 |
| and three periods without rest | 100; 100 | 0 |
| and a wait to catch up | 100; 100 | 0 |

| seeds 7301 to 7305 | 50 ms control that fails, % | datagrams a message | cores |
|---|---|---|---|
| with the first two | 0.157 | 1.070 | 8.93 |
| **no forced batching on a host that is half idle** | 0.075 | 1.081 | 9.03 |
| and less batching by twice the recent delay of a hop | 0.061 | 1.092 | 9.25 |

The last lost. In `noisy-network` it took failures from 0.78% to 0.66% for a tenth more processor time, and on a full shared link it cost normal traffic four points. [It is kept as a patch](batching-by-delay.patch). The second now asks for a third of the time idle, since real hosts in a bad spell were about half busy.

**A full host protects stops as before.** With one core each and a runtime ten times as slow, `stolen-time` ran for 3 s on two seeds. The old rules confirmed 80 of 120 stops and braked 106, and the new ones 81 and 107. Control was 96.6% and 97.6% on time, and then 96.3% and 97.9%. The old had 16 accepted misses, all excused. The new had two, of which one was not.

## On twenty real hosts

Two zones of the peak with no fault, 20 stops a second and groups of 100, for 60 s on two cores each. Runs are in their order, and all are `checks` builds. None has the third change. A *bad period* is 200 ms in which a host lost 80 or more.

| build | bad periods | refused as overloaded | bulk, % | 50 ms, % | lifts, % | stops braked; confirmed, % | accepted misses |
|---|---|---|---|---|---|---|---|
| 0643c49c | 236 | 6,051 | 99.34 | 99.94 | 99.92 | 96.4; 95.4 | 0 |
| no wait to catch up; traced | 159 | 1,572 | 99.83 | 99.73 | 99.76 | 93.4; 83.5 | 11 |
| a fixed wait of 300 ms | 108 | 0 | 100 | 99.98 | 99.92 | 99.4; 98.3 | 0 |
| 0643c49c | 356 | 6,998 | 99.23 | 99.95 | 99.92 | 93.2; 92.8 | 0 |
| no wait to catch up | 415 | 6,479 | 99.32 | 99.91 | 99.69 | 93.2; 95.4 | 0 |
| a fixed wait of 300 ms | 542 | 824 | 99.91 | 99.55 | 99.45 | 89.1; 80.2 | 0 |
| **final** | 240 | 0 | 100 | 99.67 | 99.69 | 94.7; 85.6 | 0 |
| 0643c49c | 515 | 61,690 | 93.50 | 99.72 | 99.76 | 86.3; 88.5 | 0 |
| **final** | 304 | 0 | 100 | 99.93 | 99.85 | 93.2; 93.2 | 0 |
| 0643c49c | 659 | 71,897 | 92.40 | 99.34 | 99.38 | 86.8; 81.1 | 2 |
| **final** | 379 | 269 | 99.97 | 99.68 | 99.62 | 89.3; 84.2 | 0 |
| 0643c49c | 350 | 18,742 | 98.03 | 99.91 | 100 | 87.4; 94.7 | 0 |

**The simulator said that the wait to catch up was needless, and the hosts that it was not.** Without it, the host that lost most still refused.

The old build confirmed 90.5% of stops on average, and the final one 87.7%, with 90.0% and 92.4% braked. That may be the noise, which moves more from minute to minute than the builds differ. Confirmations follow what is stolen from the button's host, and how often two hosts of one shard are struck at once. That was so in about 70 half-seconds of three new runs and one old one, where the two buttons lost 7% to 23% and 8% to 30%. But twelve runs cannot rule out that a host which refuses its bulk serves a stop a little sooner.

## Accepted misses

**Most waited for a group's decider.** On the 200 hosts, misses came at one instant in five zones, at shards with no stall. Others came while a neighbouring shard's hosts stalled for 100 ms. In the traced run above, each of the nine ordinary messages that expired away from the stalled host was at an actor with a provisional turn. A message was accepted beside a hold since the group can give way, but only its decider can make it.

| option | |
|---|---|
| Excuse them across hosts, as the checker does on one machine | Not built. The promise would still be false. |
| Waitlist them | Not built. A group does not give way to a waitlisted message, so control traffic would pay for any member's stall. |
| **Plan them as accepted, and do not call them so** | Chosen, for those that find their actor held with under 250 ms left. They run exactly when they did. |

**The rest were stops that had no chance.** A stop was accepted with 0.3 ms left, and missed by 0.2. It is still tried, and now refused if that fails.

So neither change delivers one more message. They make `Accepted` true. A message that is accepted and then meets a freeze of its own leader still misses, and the checker's excuse for that is unchanged.

## Late reports

All 21 were one event. One node of a shard was down, and the link of its other follower was held up for 130 ms. Every report came 170 ms after that had ended. A held link, a cut or a pause of that length did not repeat it in the simulator, where work resumed at once. [calm-1](bugs/calm-1.md) has such waits under repeated stalls, and is the likely cause. That is not proven.

## Refused stops and lost lifts

**The guess that clocks refuse stops which the network carried was wrong.** In the traced run, refused stops were surely 13 to 39 ms old when a leader judged them, with a median of 21. The doubt was 4.9 ms at the median, and only the part of it above the true age costs time. None could have been confirmed in 20 ms. `clock_too_uncertain` was the wrong reason, and is now given only if the doubt is more than the time that has surely gone.

**Lifts already wait for no tick.** A lift may be valid with only 20 ms before its confirmation goes stale, and in that time it needs two commits and two hops. On the 200 hosts, 0.62% of single packets were over 20 ms late, 0.15% over 50 and 0.07% over 80. So 99.9% of lifts is out of reach on such hosts without a second path to the gateway's host, whose own stalls no path avoids.
