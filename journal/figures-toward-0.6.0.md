# Whole runs on the way to 0.6.0

The method is that of [the manual](../docs/performance.md#one-machine), which has the latest runs.

## Before plain messages

These are whole runs of profile-guided builds. d848bd2 lacks only four fixes of fe1b7cda, and the two earlier builds lack more. The row of 0.5.0 has fat link-time optimisation and no profile. **Withheld** is the core-seconds for which the machine waited for its host.

| run | build | withheld | braked | confirmed | lifts | 50 ms | groups of four | on time a second | cores | takeovers | broken |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 0.5.0 | 1 | | 100 | 98.56 | 89.64 | 76.41 | 284,047 | 27.2 | 189 | 0 |
| | 1716552 | 1 | | 100 | 99.99 | 99.98 | 94.96 | 399,992 | 22.0 | 5 | 0 |
| | 1716552 | 473 | | 0 | 0 | 0.06 | | 172 | 27.6 | 3,039 | 9,799 late reports |
| `peak-faults` | d848bd2 | 186 | | 99.23 | 99.33 | 98.77 | 95.00 | 391,638 | 22.1 | 132 | 0 |
| | d848bd2 | 107 | | 99.88 | 99.88 | 99.71 | 97.14 | 397,701 | 21.1 | 69 | 0 |
| | 46e25b4 | 4,829 | | 0 | 0 | 0 | 0 | 0 | 20.3 | 1,360 | 1,313 late reports |
| `peak-equipment` | d848bd2 | 12 | 99.99 | 99.59 | 97.66 | 92.10 | 83.40 | 328,470 | 26.1 | 227 | 1 lost brake |
| | 46e25b4 | 172 | 95.01 | 90.68 | 89.50 | 71.78 | 75.53 | 165,826 | 26.8 | 1,721 | 12 late reports |
| `two-zones-equipment` | d848bd2 | 9 | 100 | 99.91 | 99.84 | 99.97 | 100 | 45,738 | 5.1 | 47 | 0 |
| | 46e25b4 | 22 | 99.96 | 99.75 | 99.76 | 99.96 | 100 | 45,734 | 6.3 | 50 | 0 |

- **The 1,260 gateways do not fit beside the peak on this machine.** In the better run the nodes refused 38% of bulk and 12% of normal traffic, and braked all but 1 of 31,218 stops, in 2.6 ms at the median.
- **A host that withholds a fifth of its cores' time or more stops everything.** Three further runs of `peak` on such a host gave no report: two of 0.5.0, and one of 1716552.
- In the first run of `peak-faults`, every stop that failed fell between 15 s and 29 s, and the last seven faults cost none.

## With plain messages

Single whole runs of a profile-guided build of d24a854.

| run | withheld | braked | confirmed | lifts | 50 ms | groups of four | on time a second | cores | the nodes' | takeovers | broken |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 1 | | 100 | 99.98 | 99.99 | 98.55 | 400,072 | 17.8 | 17.2 | 8 | 0 |
| `peak-faults` | 17 | | 100 | 99.97 | 99.98 | 98.77 | 399,959 | 17.6 | 17.0 | 44 | 2 accepted groups missed |
| `peak-equipment` | 64 | 99.94 | 99.62 | 96.50 | 89.14 | 79.68 | 305,787 | 25.4 | 22.1 | 205 | 0 |
| `two-zones-equipment` | 1 | 100 | 100 | 99.84 | 99.99 | 100 | 45,740 | 4.6 | 3.1 | 36 | 0 |

At 9a8161a, `peak-equipment` failed 1,040 brakes for those 16. It had 18 unconfirmed stops outside the seconds from 189 to 222, and 1,220 within them. A wiped node was out from 185 s to 195 s, and the host withheld 252 core-seconds at times that were not recorded. Which of the two began it is not known.

## Plain builds against 0.5.0

Alternating runs on 32 AMD EPYC cores, both with no link-time optimisation and 16 code units. `peak` ran for 15 s, and with gateways for 25 s, with no fault.

| | build | on time a second, thousands | nodes' cores | stops braked, % | confirmed, % | takeovers |
|---|---|---|---|---|---|---|
| `peak` | 0.5.0 | 175, 259, 255 | 28.2, 26.8, 27.0 | | 99.21, 99.93, 99.93 | 206, 49, 74 |
| | 2f03c01 | 314, 375, 384 | 26.1, 25.9, 25.9 | | 99.93, 99.93, 99.93 | 3, 0, 1 |
| with gateways | 0.5.0 | 32, 138, 140 | 24.9, 26.1, 26.2 | 9.97, 99.92, 100 | 1.98, 99.56, 99.60 | 2,226, 377, 412 |
| | 3061099 | 150, 175, 160 | 24.7, 24.5, 24.3 | 100, 100, 100 | 98.97, 99.45, 98.69 | 29, 26, 21 |

Only the first run of 0.5.0 with gateways broke a promise, with 255 late reports.

## What was not understood

Later work traced [the builds](build-settings.md), [the gateways](needless-raises.md) and [the spell](withheld-cores.md).

- **The build matters more than all of the plain stream.** The profile-guided build carries `peak` on 18 cores, and the plain one does not carry it on 27. Those were two machines of one kind. How much is link-time optimisation, and how much the profile, was not measured.
- **Gateways cost far more than their own threads.** At d24a854 `peak-faults` took 17.6 cores, and the same with gateways refused a quarter of its load on 25.4, with over six cores idle. That is worse than d848bd2, in one run each, and the host withheld 64 core-seconds against 12. The shedder may take the gateways' real-time bursts for a lasting shortage. It was not traced.
