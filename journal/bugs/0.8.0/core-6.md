# core-6: failed groups stay in their coordinator's memory until their deadlines

Status: fixed

**Found by** reading 0.8.0 (a model), as the second case of [core-3](core-3.md). A group that was refused or aborted left about 1.7 kB in the leader until its deadline, and no setting bounded those.

**Cause.** Votes that were still on their way could have added up to a commit, once the abort was forgotten.

**Fix.** A shard tells the coordinator once it has committed the end of a member that never had a turn. No votes can then add up. The abort is forgotten a second or two later. If the group was accepted, every shard must also have confirmed the abort, so that none is later told that it was refused.

To have shards confirm an abort as they do a commit is not enough. A new coordinator may not know them all, and a deposed leader repeats its yes.

**Cost.** Up to two more lazy words from each shard of a failed group. An abort is still kept until the deadline if such a word is lost, if its coordinator has just changed, or if every member had run.

**Test.** `decided_groups::a_failed_group_is_forgotten_long_before_its_deadline` in `crates/sim/tests/contract`.
