# Why the peak's cost was left where it is

## The problem

`peak-equipment` carried 305,787 messages a second on 25.4 cores, with six cores seemingly idle. The suspects were the shedder and the reading through of structures after each sleep. The second has 1% of the samples. The first acts only while under 1.7 cores are idle, and that run lost nothing during two of its faults, so the machine was probably just full for the rest. That is inferred: its idle time was not recorded.

## Where the time goes

`peak-fifth` at 3de4c3d9, with thin link-time optimisation and frame pointers, on a busy AMD EPYC virtual machine.

| | % of all samples |
|---|---|
| work that the scenario asks for | 8.2 |
| the rest of the turns, and saving | 7.1 |
| logging turns | 7.7 |
| the rest of the protocol's steps | 21.2 |
| reading: the kernel 2.2, link 2.0, decoding 2.4, handling 4.5 | 13.2 |
| sending: the kernel 12.3, link 1.6 | 13.9 |
| sleeping and waking | 5.9 |
| the disk | 4.1 |
| gateways and clients | 6.4 |
| stall probes, boost and other threads | 5.2 |

No function of the protocol has 2%. A message misses the cache 268 times in the protocol alone, and no function has 5% of those.

| a node woke for | a second | µs each | % of its I/O thread |
|---|---|---|---|
| a tick | 100 | 880 | 70 |
| a datagram that the drill had delayed | 77 | 106 | 6.4 |
| prompt entries and their acknowledgements | 61 | 146 | 7.0 |
| a stop, its entries and acknowledgements | 20 | 296 | 4.7 |
| a group's call or vote | 16 | 201 | 2.6 |
| a gateway's round | 18 | 110 | 1.5 |

A tick that refuses three quarters of its messages still takes 663 µs. That is why shedding frees so little.

## Tried

Builds ran at the same time on that scenario. Ratios repeat within 1% while nothing sheds.

| by itself | cores, new over old | |
|---|---|---|
| A client no longer wakes for a timer that its task has made needless. | gateways 0.90, 0.91, 0.91; all 0.98, 0.99, 0.99 | kept |
| No reading through when only a delayed datagram is due. | nodes 0.99, 1.00, 1.00 | dropped |
| Planning leaders work on every second tick. | 0.99, 1.01 | dropped |
| Prompt entries wake one follower. | 0.99, 1.00 | dropped |
| Frames linger for a quarter of their slack, up to 800 ms. | 0.99, 1.01 | dropped |

The last three ran beside their control on a full machine, where all four refused 30% to 65% of bulk and carried the same within 3%. A strained node wakes one follower already, so that row shows little.

By arithmetic, passing traffic between zones through a neighbour would save a quarter of the envelopes and 3% to 4% of the time. Gateways' rounds on the prompt lane would save 2%, but a gateway's change of address would no longer be followed within a second.

## The budgets rose

With shared links, rests, fences, ids and topics, a message of `peak` takes 41,000 instructions for 39,000, and a machine's part of a stop 219,000 for 203,000. Numbering envelopes and timing their waits had brought the first to 40,050. The rest was not split up. The budgets follow, since the cores did not move: `peak` for 8 s, in plain release builds that alternated on a quiet 32-core machine.

| | thousands on time a second | cores | stops not confirmed |
|---|---|---|---|
| 3de4c3d9 | 282, 397, 398 | 26.8, 26.1, 25.5 | 3, 0, 0 |
| with those changes | 365, 397, 399 | 25.8, 26.2, 25.4 | 0, 0, 0 |

## The roofline

The bare probe takes 12 µs a message, and a profile-guided node 43. The same code takes about 5 µs when it is warm. The rest is waiting for memory and code: 200 processes that each touch over 400 KB in a tick do not fit any cache. Fewer and busier nodes avoid that, and so does a machine for each.
