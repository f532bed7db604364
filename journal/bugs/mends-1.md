# mends-1: a member that was added while its set's keeper waited for the first shard was never stopped

Status: fixed

Found by an independent test of the fixes to sets (a model). The last fix of [tools-8](tools-8.md) caused it. A zone started and was stopped while the file's first shard was down. An edit then added a member, which drove. Script: `testing/bugs/mends/member-added-before-first-shard-ran.py`.

Cause: the warden now noted the first members only once the first shard had answered, and took them from the files as they were by then.

Fix: it logs a digest of the members when it begins to wait. A later leader that finds others treats the set as edited. Taking every change of leader in that wait for an edit was ruled out: it would stop the set at a plain first start.

Test: `edited_sets::so_is_one_that_is_added_before_the_first_shard_has_ever_run` in `crates/tidegate/tests/turns`.

Cost: one row for such a set. After such an edit the set needs a resume.
