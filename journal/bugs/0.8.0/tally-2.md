# tally-2: `history` says that a stopped set passed on a late stop, in a cluster with no set

Status: fixed

An outside test (a model) found it in 2 of 2 runs, before 0.9.0 was released.

**Cause.** Late stops are replayed too, and the words were from when only sets replayed.

**Fix.** The sender is followed by "replayed".

**Test.** `history::event::tests::a_replay_blames_no_set`.
