# 560c0bdd against 0.8.0 on one machine

The method is that of [the last comparison](second-landing-against-0.8.0.md): release builds in turn, three times each, on 32 EPYC cores that ran nothing else. Cells are in the order of the runs, and latencies in ms. The second run of 7da2bb0e waited 12 s for its host, and the others 0.5 to 2.7 s. Later commits changed scheduling and streams again, and were not timed.

| | 7da2bb0e | 560c0bdd |
|---|---|---|
| two zones: not braked, of 3,497 | 48, 49, 47 | 47, 49, 48 |
| not confirmed | 0, 18, 0 | 0, 0, 0 |
| brake, median | 2.69, 2.74, 2.50 | 2.47, 2.51, 2.48 |
| brake, p99 | 4.84, 10.64, 4.45 | 4.54, 4.54, 4.50 |
| confirmation, median | 3.56, 3.52, 3.32 | 3.39, 3.44, 3.40 |
| confirmation, p99 | 5.51, 16.15, 5.02 | 5.32, 5.41, 5.41 |
| cores | 6.54, 6.57, 5.89 | 5.82, 5.90, 5.80 |
| `mixed`: on time a second | 31,919, 35,215, 35,202 | 35,470, 35,395, 35,468 |
| cores | 2.76, 2.66, 2.67 | 2.30, 2.36, 2.34 |
| stops, median | 2.3, 1.9, 1.8 | 2.0, 2.1, 1.9 |
| stops, p99 | 5.0, 3.6, 3.8 | **4.8, 5.7, 4.4** |
| plain: % on time | 100, 99.56, 98.84 | 99.93, 100, 99.46 |
| thousands a core | 922, 1,068, 1,046 | 1,108, 1,059, 1,027 |
| awaited send, median | 0.758, 0.789, 0.768 | 0.685, 0.809, 0.731 |
| awaited send, p99 | 1.102, 1.080, 1.067 | 1.020, 1.167, 1.116 |

No run broke a promise. All six runs of `mixed` were incomplete, and all of its stops were on time. Their 99th percentile, which rests on one or two of 140, is still about 1 ms worse. The 7% that plain messages seemed to cost last time did not show again.
