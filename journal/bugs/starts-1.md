# starts-1: work that is accepted as a cluster first starts can miss

Status: open

The audit's `with_no_fault_nothing_that_was_accepted_misses` failed in one whole run of CI on a busy host. Its load, cut to 2 s and run six at a time beside compilers, then failed 3 times of 60. Whether earlier builds do so was not measured.

The audit's clients send before the cluster serves. All five sends that missed had waited for that, and were accepted only as their shards got their first leaders.

| Deadline, ms | Left when `Accepted` came | A node lost in the whole window | An excuse needs |
|---|---|---|---|
| 313 | 18 | 16 | 33 |
| 686 | 87 | 34 | 67 |
| 229 | 50 | 18 | 26 |
| 650 | 125 | 42 | 46 |
| 356 | 15 | just under 41 | 41 |

Four were groups. In three of the four runs, two shards' first leader also gave up after 1 or 2 ms, and led again about 4 ms later.

Either of two things may be wrong:

- A new leader promises with little time left, before it has measured its host or spoken to the group's other shards. It could promise nothing at first.
- The audit excuses a stall of an eighth of the whole window, though the plan was made for what was left of it. It could count both the stall and the eighth from the acceptance.

When the stalls fell would tell, and was not looked at. The test is unchanged, so it can fail again on a busy host.

There is no test that shows it reliably.
