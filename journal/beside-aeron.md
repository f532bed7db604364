# Plain messages beside Aeron Cluster

## The problem

The aim was twice Aeron Cluster's messages for each core. Aeron had last run beside 0.3.0, and carried 2.5 times as many. Every later comparison set figures of different machines side by side.

## Method

Aeron 1.54.4 was built from its source with JDK 17. Its harness is not part of this repository, and offers the load of [`bench/bare`](../bench/bare): 64 bytes at even intervals to 4,260 counters by Zipf's law, each to be handled within 20 ms of when it was due. Every message is answered, and every count checked. No check failed in either system.

Aeron had the thrifty set-up that had done best for each core before: two threads a node, sleeps of 1.5 ms, an MTU of 32 KB, and sync level 1. It was not tuned again. It has one total order, and no encryption, deadlines or removal of duplicates. Its compiler warmed up for 7 s.

Tidegate is `bare` of 7b7252f0 in the release profile, with one client, and two for 3 million. Both had three nodes on loopback and a tmpfs. They took turns on the same four cores (AMD family 26), for 4 s each, and all processes' time counts.

**Other programs used those cores during most runs.** No quiet machine could be had for both. So the shares on time say little, and the times for each core are only a guide.

## Figures

| offered | system | % within 20 ms | thousands on time a second for each core |
|---|---|---|---|
| 1 million | Tidegate | 66.8, 100, 100 | 658, 1,043, 1,067 |
| | Aeron | 99.1, 99.7, 97.7 | 731, 744, 662 |
| 2 million | Tidegate | 95.8, 74.4, 20.6 | 1,167, 902, 319 |
| | Aeron | 63.8, 0, 0 | 503, 0, 0 |
| 3 million | Tidegate | 57.3, 64.0, 44.0 | 748, 819, 678 |
| | Aeron | 19.5, 0, 29.2 | 201, 0, 263 |
| 1 million, cores full before each run | Tidegate | 66.2, 52.3, 98.0 | 618, 500, 971 |
| | Aeron | 77.4, 71.2, 56.8 | 523, 439, 391 |
| 2 million, likewise | Tidegate | 25.6, 29.5, 23.8 | 433, 531, 443 |
| | Aeron | 0, 0, 0 | 0, 0, 0 |

An earlier sitting was broken off for the same reason. At 1 million it had 55.1% for Tidegate at 3b62c6db, and 80.6% for Aeron. At 2 million Tidegate had 20.1%.

- **Where both kept up, Tidegate carried about 1.4 times as many for each core.** Twice is missed.
- That lead may shrink at higher rates. Counting its late answers too, Aeron did 790,000 to 900,000 a core when offered 2 million, and 850,000 to 1,030,000 when offered 3. Tidegate does 1,020,000 to 1,220,000 at 3 million on [another machine](../docs/performance.md#one-machine).
- Short of cores, Aeron delivers late, and Tidegate refuses. At 1 million beside other programs Tidegate sometimes refused a third or more while it used only one core. That was not traced.

## What stands in the way

Twice Aeron's is at least 1.5 million a core, or 670 ns a message. At 3 million a second Tidegate's clients take 260 to 320 ns, and its nodes 560 to 660. About half of the nodes' is [for each actor in a run](cheaper-messages.md#what-stands-in-the-way): Tidegate saves and replicates states, where each of Aeron's replicas only runs the handler again.

Next: the same turns on a quiet machine with eight cores.
