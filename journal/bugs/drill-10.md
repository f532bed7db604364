# drill-10: the other known gaps

Status: partly fixed

Found by the project's own drills. `plain` past its limit misses accepted messages. So does the start of a flood on a narrow link. Delivered groups fall as the offer rises. On a network that holds packets up, accepted work misses and gateways are told late. The script tries only the first.

For `plain`, the likely cause is that a node whose thread never rests has no time to catch up after a short stall. Since the fix of [drill-8](drill-8.md), such a node waitlists what has under 20 ms to spare. Without that, 3 of 10 runs on 32 cores had misses (611, 489 and 256), and so did one of three with a first form that lacked this rule (1,230). With it, none of seven had any, two of them whole runs of the final form. That is too few to prove it. In those two, 42% and 64% of messages were on time, and the rest were refused.

Test, expected to fail: `testing/bugs/run.py drill-10`.

Later, in the simulator: the start of a flood on a narrow link missed no accepted message in 250 runs of variants of `testing/drill/tests/narrow.rs` and `narrow-links`, so that gap was not reproduced. But in the first second of `narrow-links`, after a warm-up of 500 ms, some stops were not confirmed in time in 4 of 14 seeds, and in 1 of 12 after the fixes of drill-6. That was not traced. Delivered groups do not fall with the offer while processors are free: about 770, 870 and 950 a second at offers of 1,000, 2,000 and 8,000. On two simulated cores they are 710, 790 and 430, so the cost of refusing is the likely cause. No fix was tried.

## What was measured of each gap, up to 0.6.0

- On a full worker, an accepted turn, a group or a report was late in 2 of 1,500 random workloads.
- With 10% loss, three nodes and two busy loops on one core, 11 to 57% of the actors' 1 KB messages were on time, and 0 to 132 of 25,051 reports came late, all to stalled senders. With 15% loss beside a flood, one simulated run of 40 had one late report.
- Real processes delivered 442 groups a second at an offer of 500, and only 208 at 2,000.
- At the start of a flood on a narrow link, about one simulated run in twenty missed one accepted message.
