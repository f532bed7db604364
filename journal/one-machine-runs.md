# Earlier runs on one machine

The method is that of [the manual](../docs/performance.md#one-machine), which has the latest runs.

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
