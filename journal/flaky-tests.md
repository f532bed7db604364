# Tests that failed or hung only sometimes

An outside test (a model) ran the suites of 0.6.0 in loops on three crowded cores, and found seven. One had hung CI to its limit without being named, and another had failed it.

| Test | Bad runs | At fault | Change |
|---|---|---|---|
| `a_brake_after_the_deadline_does_not_count_however_late_one_asks` | 4 of 1,320 | Both. It waited for ever for a trip that the stop's command had overtaken. | A command now [brings its trip](bugs/0.6.0/connectors-2.md), and the wait is bounded. |
| `test_a_long_file_of_large_messages_is_paced_and_not_refused` | 5 of 22 | The product | [connectors-3](bugs/0.6.0/connectors-3.md). The test is as it was. |
| `safety_is_read_first_and_a_flood_is_read_in_slices` | 8 of 1,125 | The product. A thread that lost its core as it began to read the safety lane found its slice over, and read bulk first. | A lane's slice begins with its first datagram. The test is as it was. |
| `lazy_traffic_wakes_only_a_thread_that_would_sleep_longer_than_two_ticks` | 6 of 713 | The same. An empty lane counted as behind. | The same change. |
| Two tests of the meter | 2 of 213 each | The tests. On a shared core the kernel's ticks saw 28 to 36 ms of 80. | They work until the ticks have seen 80 ms. |
| `copies_of_a_busy_node_hold_all_that_was_acknowledged_before_them` | 3 of 7 took over 60 s | The test. Its writer had no bound, and once took 5.7 GB. | The writer stays at most 2,400 entries ahead, and each copy is removed. |

A second reader (a model) found the first versions of four of these changes weaker than the tests had been. Two no longer demanded the trip, the meter was judged by itself, and the writer could be blocked during a copy. The table has what replaced them.

## Limits in CI

Every step now runs under `timeout`. Rust's test harness has no limit for one test. `cargo nextest` has, but CI must run the README's own command. So Cargo runs each test program through `.ci/no_hang.py`, which ends it when no test has ended for ten minutes, and names those that are left.

Real nodes start only after the large builds. Beside compilers they rightly refuse work.
