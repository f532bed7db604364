# What the fixes of 0.7.0 cost

Each bug's note says what its fix costs in availability, formats and steps for the operator. This one has what they cost together in speed. They were not timed one by one.

Method: plain release builds of 0.6.0 (3de4c3d9) and of the newer code run `tidegate drill SCENARIO --data /dev/shm` alternately, three times each, on a 32-core machine that runs nothing else.

| Scenario | Code | Messages on time a second | Late stops, of 6,084 |
|---|---|---|---|
| `peak` | 3de4c3d9 | 310,466, 378,041, 389,504 | 12, 1, 1 |
| | 27ca62f5 | 382,428, 393,694, 396,288 | 4, 0, 0 |

Processor time rose by 0.7% at the median, which is inside the noise.

## At f335a426

The host was noisy, and grew worse. The three pairs of runs waited about 18, 52 and 118 s for its cores.

| Scenario | Code | Messages on time a second | Cores | Stops not confirmed in time, of 6,084 | Verdicts |
|---|---|---|---|---|---|
| `peak` | 3de4c3d9 | 321,490, 331,458, 270,358 | 26.6, 26.0, 25.8 | 35, 69, 208 | kept, kept, broken |
| | f335a426 | 351,878, 296,538, 316,223 | 26.6, 26.5, 26.3 | 5, 11, 110 | all incomplete |
| `two-zones-equipment` | 3de4c3d9 | 44,919, 44,374, 42,726 | 6.6, 6.5, 7.6 | 60, 125, 293 | all broken |
| | f335a426 | 44,265, 44,102, 39,832 | 6.9, 7.2, 8.6 | 115, 166, 754 | all incomplete |

**With gateways the newer code was worse in every pair:** it took 5% to 13% more cores, and confirmed fewer stops. That was not traced. One suspect is that each gateway now also keeps its prompt lane open, with a datagram to each replica every second. The counts of braked stops cannot be compared, since the newer summary counts struck gateways too.

The verdicts are incomplete because of [stalls that the drill may have caused](bugs/checks-1.md#stalls-of-the-drills-own-making). `peak` had 571 to 869 such misses and 54 to 6,297 late reports, and `two-zones-equipment` 262 to 693 late reports.

## Tracing the cost with gateways

The simulator counts the same datagrams for each message, and the same takeovers, in 3de4c3d9 and 139dcc4d. Gateways send 5% more, which are the calls that keep their prompt lanes open.

Two alternate pairs of 15 s ran at high priority on a busy machine. 3de4c3d9 took 6.14 and 6.10 cores, and 139dcc4d 6.37 and 6.26. All four confirmed every stop, and a brake's p99.9 was 5.5 and 5.7 ms against 7.8 and 6.8. The rise is spread over the nodes' and gateways' I/O threads, and tokens take 0.3% of all. So the fixes cost about 3% there. The larger gaps above were probably the host, which grew worse while the newer code always ran second.

## Instructions

With [the fixes for links](link-fixes.md), `bench/cost.py` counts 223,114 instructions and 6.88 datagrams for each message of `stop`, and 40,684 instructions for `peak`. At c18f9f11 those were 208,744, 6.98 and 40,404, and a few other fixes lie between. The budgets were 213,000, 7.45 and 41,000, and are now 5% over these counts.
