# drill-10: the other known gaps

Status: open

Found by the project's own drills. `plain` past its limit misses accepted messages. So does the start of a flood on a narrow link. Delivered groups fall as the offer rises. On a network that holds packets up, accepted work misses and gateways are told late. The script tries only the first.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-10`.

Later, in the simulator: the start of a flood on a narrow link missed no accepted message in 250 runs of variants of `testing/drill/tests/narrow.rs` and `narrow-links`, so that gap was not reproduced. But in the first second of `narrow-links`, after a warm-up of 500 ms, some stops were not confirmed in time in 4 of 14 seeds, and in 1 of 12 after the fixes of drill-6. That was not traced. Delivered groups do not fall with the offer while processors are free: about 770, 870 and 950 a second at offers of 1,000, 2,000 and 8,000. On two simulated cores they are 710, 790 and 430, so the cost of refusing is the likely cause. No fix was tried.
