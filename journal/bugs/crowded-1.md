# crowded-1: on a full virtual machine whose cores freeze, a few stops do not brake in time

Status: open

Found by the project's own benchmarks. `peak-equipment` ran for 25 s on 32 virtual cores. In [the first runs](../one-machine-runs.md) 0.7.0 braked all 2,528 stops three times, and d139a296 failed 10, 14 and 0. That looked like a regression, and the suspect was that gateways' rounds no longer raise a node's I/O thread.

**It is no regression.** The two builds took turns again, beside a real-time thread on each core that noted when it woke late. The counts include each drill's start and end.

| | core-seconds withheld | freezes over 11 ms; over 23 | stops not braked | thousands on time a second |
|---|---|---|---|---|
| 0.7.0 | 44, 86, 31 | 2,701; 118, then 1,127; 180, then 250; 60 | **288, 2, 14** | 48, 98, 71 |
| 0.8.0, before its release | 16, 28, 32 | 456; 16, then 267; 37, then 226; 21 | **17, 0, 0** | 164, 158, 183 |

0.7.0 met more noise there, so this does not show that it is worse.

The late stops point at the host, and at no node:

- In three runs of 0643c49c, 14, 14 and 0 were late, while 52, 91 and 14 core-seconds were withheld.
- They come in bursts. Up to five fall within 20 ms, and those that the report names are of different clients, zones and nodes. A node that was not raised would fail only its own zone's.
- The last gateways of the slowest stops had their homes on different nodes.
- Of the 17 above, 13 overlap a freeze of 11 ms or more, which 13% of all moments do. The two clocks were aligned by the best fit, which overstates that.

A stop wakes 63 gateways and ten nodes. To the kernel a frozen core looks like any other, so it places one of those threads there in about nine stops of ten. No priority helps a thread that waits on such a core. Gateways on machines of their own do not share this fate.

**Freezes may not explain all of it.** In [the last runs](../../docs/performance.md#one-machine), 7b7252f0 failed to brake 4 stops in each of its two calmest runs, with 2 and 4 core-seconds withheld, and none with 21. 0.7.0 failed 1, 2 and 0, while carrying about half as much. 1233e7b7 had failed 0, 3 and 5, for 0, 2 and 1. Those stops were not traced. Next: see by `not_braked_at_s` whether they fall at the scenario's kill.

There is no test.
