# crowded-1: on a full host, a few stops do not brake that 0.7.0 braked

Status: open

Found by the project's own benchmarks. `peak-equipment` ran for 25 s on 32 cores, in turn with 0.7.0, [three times each](../../docs/performance.md#one-machine). 0.7.0 braked all 2,528 stops each time. d139a296 failed 10, 14 and 0, while the host withheld 50, 10 and 3 core-seconds. 0.7.0 met 8, 6 and 18.

It has not been traced, and may be a regression. The new build carries far more ordinary traffic there, which competes with the gateways' threads. Gateways' rounds also no longer raise a node's I/O thread. The report's `late_brakes` and `phases` would show which machines were last, but were not kept.

There is no test.
