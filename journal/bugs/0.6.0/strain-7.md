# strain-7: replies that a client does not read make stops fail

Status: fixed

Found by an outside test under stress (a model), on real processes. Four cranes replied 40,000 times a second to a client that read nothing. Once the first replies expired, 3% to 5% of stops failed and thousands of accepted messages missed.

Cause: whenever one send of a stream was overdue, the leader walked all its open sends. It did so again to choose those to ask about.

Fix: a stream with over 4,096 open sends notes the earliest deadline of each 64, and both searches leave out the blocks in which nothing has expired. A heap of deadlines would have cost every message an insertion.

Test: `floods::an_unread_reply_expires_without_a_look_at_all_the_others` in `crates/sim/tests/contract`. Without the fix one step looks at all 50,000.

Runs: the case that found it, once each with one core for each node. Under 0.6.0 no stop failed in that run, but there were 9 takeovers, and one stop in a hundred took 20.9 ms. Now there is no takeover, and that figure is 2.9 ms.

Cost: a search still reads one entry for each 64 open sends.

## A chain of takeovers

The case still failed in 3 of 7 later runs, once with 161 takeovers. A pause of 30 ms at the leader, with 200,000 replies open, shows why. Each new leader took those on in slices of 2,048, which the profile puts at about 1.2 ms each, for 120 ms. A stop waits for three steps, so the next one deposed that leader too, and its successor began again.

The slice is now 512. Three runs each, in turn, with that pause. Three nodes shared two cores, and the two builds also differ by half an hour of other changes:

| slice | takeovers | stops that failed, of 924 | stops' p99, ms |
|---|---|---|---|
| 2,048 | 4, 5, 3 | 0, 1, 0 | 8.0, 11.2, 9.2 |
| 512 | 2, 3, 2 | 0, 0, 0 | 3.9, 3.9, 5.8 |

The pause itself accounts for one or two. A chain as long as 161 was not seen with either, and this has no test of its own.
