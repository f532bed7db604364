# strain-7: replies that a client does not read make stops fail

Status: fixed

Found by an outside test under stress (a model), on real processes. Four cranes replied 40,000 times a second to a client that read nothing. Once the first replies expired, 3% to 5% of stops failed and thousands of accepted messages missed.

Cause: whenever one send of a stream was overdue, the leader walked all its open sends. It did so again to choose those to ask about.

Fix: a stream with over 4,096 open sends notes the earliest deadline of each 64, and both searches leave out the blocks in which nothing has expired. A heap of deadlines would have cost every message an insertion.

Test: `floods::an_unread_reply_expires_without_a_look_at_all_the_others` in `crates/sim/tests/contract`. Without the fix one step looks at all 50,000.

Runs: the case that found it, once each with one core for each node. Under 0.6.0 no stop failed in that run, but there were 9 takeovers, and one stop in a hundred took 20.9 ms. Now there is no takeover, and that figure is 2.9 ms.

Cost: a search still reads one entry for each 64 open sends.
