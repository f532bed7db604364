# 16a6500b against 0.8.0 on one machine

Release builds ran in turn, three times each, on a virtual machine of 32 EPYC cores that ran nothing else. Its cores waited 2 to 9 s for their host in each run of 77 s. Cells are in the order of the runs, and latencies in ms.

- `two-zones-equipment` was cut to 35 s, and has 3,497 stops. Its faults strike the gateways of about 48.
- `mixed` is [the day of short deadlines](collapse-on-200-hosts.md#method) on ten nodes and three cores, at twice their share of it, with 140 stops.
- Plain is `bare rate=3000000 clients=2 secs=8`. An awaited send is one of 2,000 to an idle cluster.

| | 7da2bb0e | 16a6500b |
|---|---|---|
| two zones: not braked; not confirmed | 48, 50, 48; none | 48, 47, 47; none |
| brake, median | 2.55, 2.74, 2.57 | 2.52, 2.68, 2.57 |
| brake, p99 | 4.68, 5.98, 5.13 | 4.65, 5.98, 4.80 |
| confirmation, median | 3.36, 3.52, 3.38 | 3.49, 3.64, 3.54 |
| confirmation, p99 | 5.46, 8.13, 6.14 | 5.74, 7.69, 6.51 |
| cores | 6.07, 6.41, 6.04 | 6.05, 6.44, 6.13 |
| `mixed`: on time a second | 34,536, 34,689, 34,332 | 35,456, 35,445, 35,117 |
| cores | 2.66, 2.65, 2.76 | 2.41, 2.42, 2.56 |
| datagrams a message | 2.58, 2.60, 2.59 | 2.60, 2.56, 2.40 |
| stops, median | 2.0, 1.9, 1.8 | 2.1, 2.1, 2.5 |
| stops, p99 | 3.6, 3.3, 3.5 | **4.7, 5.4, 7.1** |
| plain: % on time | 99.99, 99.82, 99.64 | 99.53, 99.97, 100 |
| thousands a core | 1,029, 1,031, 976 | 1,083, **960, 941** |
| awaited send, median | 0.755, 0.763, 0.814 | 0.850, 0.770, 0.817 |
| awaited send, p99 | 1.125, 1.089, 1.117 | 1.208, 1.071, 1.154 |

No run broke a promise. Five of the six runs of `mixed` were incomplete. All of its stops were on time.

The [collapse](bugs/0.8.0/late-1.md) of 576d0035 did not come back, but that build's host was far busier, and it was not run again. Stops beside `mixed` are slower in every run, and plain messages cost 7% more by the medians. Neither was traced.
