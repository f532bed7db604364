# mends-2: a member that was added before its set's keeper had ever run was never stopped

Status: fixed

An independent test of the fixes to sets (a model) left it as a lead, and a script showed it in 2 of 2 runs. The set was stopped while its keeper's zone had yet to start. An edit then added a member, which drove. Script: `testing/bugs/mends/member-added-before-keeper-ran.py`.

Cause: one more way into [tools-8](tools-8.md). The first shard told the new keeper only whether the set had come with an edit, and not whether its members had.

Fix: the first shard logs a digest of each set's members at its first start, as the keeper does since [mends-1](mends-1.md), and answers by that too.

Test: `edited_sets::so_is_one_that_is_added_before_the_owner_has_ever_run` in `crates/tidegate/tests/turns`.

Cost: one row in the first shard for each changing set. After such an edit the set needs a resume.
