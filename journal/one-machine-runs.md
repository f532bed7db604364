# Earlier runs on one machine

The method is that of [the manual](../docs/performance.md#one-machine), which has the latest runs.

## 0.7.0 and 1233e7b7

0.7.0 and 1233e7b7 took turns, three times each, in their default release builds. **Withheld** is the core-seconds for which the machine waited for its host.

| run | build | withheld | braked | confirmed | lifts | thousands on time a second | cores | broken |
|---|---|---|---|---|---|---|---|---|
| `peak-fifth` | 0.7.0 | 1, 0, 0 | 100 | 100 | 100 | 80 | 5.74, 5.22, 5.07 | 0 |
| | 1233e7b7 | 1, 0, 0 | 100 | 100 | 100 | 80 | 4.92, 4.55, 4.46 | 0 |
| `two-zones-equipment` | 0.7.0 | 7, 2, 2 | 98.42, 98.38, 98.38 | 100 | 99.8 | 45.7 | 7.17, 6.88, 6.60 | 0 |
| | 1233e7b7 | 2, 2, 5 | 98.38, 98.38, 98.37 | 100 | 99.8 | 45.7 | 6.13, 6.10, 6.38 | 0 |
| `peak-equipment` | 0.7.0 | 23, 6, 10 | 100, 99.92, 99.96 | 99.2, 99.4, 99.6 | 83.1, 89.9, 89.2 | 81, 147, 147 | 29.7, 29.7, 29.4 | 18, 0, 0 |
| | 1233e7b7 | 3, 9, 24 | 100, 99.88, 99.80 | 99.7, 99.5, 99.3 | 94.7, 93.5, 91.8 | 241, 218, 193 | 27.8, 27.3, 27.7 | 0 |

- Of the 6,084 stops of `two-zones-equipment`, 96, 98 and 98 did not brake in 0.7.0, and 98, 98 and 99 in 1233e7b7. Each missed only gateways that the scenario had [killed or paused](../docs/internals/drills.md#stops-and-lifts-at-the-machine), or that had been back for under 500 ms.
- **The whole terminal does not fit on this machine.** In 1233e7b7, 85% to 97% of bulk fails, and 0, 3 and 5 of 2,528 [stops did not brake](bugs/crowded-1.md). In 0.7.0 nearly all bulk fails, and 0, 2 and 1 did not brake.
- One run of `peak-equipment` broke a promise, with 18 late reports in 0.7.0. The other five were incomplete. All runs of the other two scenarios were complete.

## 0.7.0 and d139a296

0.7.0 and d139a296 took turns, three times each, in their default release builds. **Withheld** is the core-seconds for which the machine waited for its host. No run broke a promise, but all six of `peak-equipment` were incomplete.

| run | build | withheld | braked | confirmed | lifts | thousands on time a second | cores |
|---|---|---|---|---|---|---|---|
| `peak-fifth` | 0.7.0 | 0 | 100 | 100 | 100 | 80 | 5.74, 5.20, 5.23 |
| | d139a296 | 0 | 100 | 100 | 100 | 80 | 4.96, 4.74, 4.76 |
| `two-zones-equipment` | 0.7.0 | 3, 2, 4 | 98.40, 98.38, 98.35 | 100 | 99.8 | 45.7 | 7.12, 6.80, 7.15 |
| | d139a296 | 2, 2, 4 | 98.40, 98.42, 98.37 | 100 | 99.8 | 45.7 | 6.34, 6.06, 6.44 |
| `peak-equipment` | 0.7.0 | 8, 6, 18 | 100, 100, 100 | 98.6, 99.6, 99.2 | 82.6, 90.0, 85.3 | 100, 148, 108 | 30.0, 29.5, 29.7 |
| | d139a296 | 50, 10, 3 | 99.60, 99.44, 100 | 98.7, 98.8, 99.8 | 89.6, 92.4, 93.9 | 168, 203, 200 | 27.6, 27.7, 27.9 |

- `two-zones-equipment` kills or pauses the gateways of about 1.6% of its stops.
- **The whole terminal does not fit on this machine.** Nearly all bulk fails, and in two runs [some stops did not brake](bugs/crowded-1.md).
