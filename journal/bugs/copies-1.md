# copies-1: members that were still reading a large shard passed for having no log, and delivered messages were lost

Status: fixed

Found by an independent test of the fixes to restores (a model). The fix of [restores-2](restores-2.md) caused it, and no release has had it. After a restore and a power cut, three old disks elected the abandoned history, and the intact members erased theirs. Script: `testing/bugs/copies/unread-shard-passes-for-hearsay.py`.

Cause: a planning shard of over 4 MiB is read in the background, and until then its replica has only its meta. It answered roll calls as if its log were empty, which that fix took for hearsay. Neither the model nor the simulator had such a replica, so 12,245 seeds had passed.

Fix: a replica that is unread answers no roll call. The simulator can now start a node in that state.

Test: `witnesses::members_that_are_still_reading_their_logs_do_not_pass_for_having_none` in `crates/sim/tests/contract`.

Cost: after a blackout, a shard may wait while a former member reads its old copy.
