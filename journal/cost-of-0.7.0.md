# What the fixes of 0.7.0 cost

Each bug's note says what its fix costs in availability, formats and steps for the operator. This one has what they cost together in speed. They were not timed one by one.

Method: plain release builds of 0.6.0 (3de4c3d9) and of the newer code run `tidegate drill SCENARIO --data /dev/shm` alternately, three times each, on a 32-core machine that runs nothing else.

| Scenario | Code | Messages on time a second | Late stops, of 6,084 |
|---|---|---|---|
| `peak` | 3de4c3d9 | 310,466, 378,041, 389,504 | 12, 1, 1 |
| | 27ca62f5 | 382,428, 393,694, 396,288 | 4, 0, 0 |

Processor time rose by 0.7% at the median, which is inside the noise.
