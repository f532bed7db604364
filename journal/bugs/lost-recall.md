# lost-recall: a joiner missed a stop that was on its way, if its host's clock was ahead of the warden's

Status: fixed

Found by a model, which read the code after the swarm of buttons had shown the same mistake in a new word. A stop that reaches its first member only after another actor has joined is passed to that one by a *recall*. The joiner's shard drops a recall if the actor has taken a later resume. With the warden's host rebooted, a rig that had once been resumed in the set dropped its recall, and stayed free in a stopped set.

Cause: the recall's stamp was not moved to the receiver's clock. So the stop seemed older by the difference of the two hosts' uptimes. The simulator's hosts start with nearly the same uptime, which hid it.

Fix: the stamps of all words about a set's stops are moved, by a match that must name each word.

Test: `stopped_sets::a_recall_stops_a_joiner_whose_last_resume_was_before_the_stop` in `crates/tidegate/tests/turns`.
