# safe-7: a shard halted on "different histories" after a node returned to an earlier disk

Status: fixed

Found by an outside test (a model), in 7 of 7 runs of one seed, and 2 of 2 on 0.8.0. Two live processes of n1, each with its own disk, ran under random cuts, delays and restarts. Then the shard stayed halted with "its history is in doubt on n0 and n1", though n0 and n2 had never restarted.

It takes no second process:

1. n2 is evicted. n1 leads, and logs an entry that never reaches n0.
2. n1 starts on an empty disk. It and n0 hold an election, and commit further turns.
3. n2 gets its seat back. Before it has caught up, n1 starts on its first disk.

The halt was needless. No confirmed turn was lost, and only one history had commits. After `go-on-without n1`, the random run had each of its 1,330 confirmed turns once. But an operator who named n0 lost a confirmed turn, and got the unconfirmed one.

Cause: the election of step 2 drew the kind of stem that says that the shard may have gone back. So the entry of step 1 looked like a commit of an abandoned history. n2's log was a prefix of both, and n2 had not voted, so nothing broke the tie.

Fix: a pair's election draws a takeover's stem if the healthy survivor has the best log. The survivor was in every quorum, so an entry that it lacks was never committed. The election already relied on that to skip the startup check.

Health alone is not enough. The winner of an election that takes a pair back is healthy even if it steps down before its first entry. So the survivor's term must also have the stem of its last entry.

Not chosen: letting a healthy voter win any tie between three logs. It may be a process from before a restore.

Cost: none. No format changes. By reading, the same steps still wait for an operator if n0 restarts before the election too, or if a first election makes no entry. The election cannot tell those from a restore.

Tests: `crates/replication/tests/pairs.rs`, whose second test fails without the condition on the term, and `testing/bugs/run.py safe-7`. The random run passed with the fix (1 of 1), as did the walks of the model's quick suite for replication. Four of those with pairs passed at ten times the walks. The exhaustive checks and the deep suite were not run.
