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
