# tools-8: an edit made an actor a member of a stopped set, and it was never stopped

Status: partly fixed

Found by an independent test of the operator's tools (a model). Script: `testing/bugs/tools/member-by-edit-never-stopped.py`.

Cause: a warden that met a set for the first time took all its members for the first ones. And a member that was put back into `may_join` still counted as in.

Fix: a warden that has run before takes them all for added, so they get the set's stops. A shard notes a member that is out of `may_join`, and has it enter anew when it is back.

Left, by reading: if the same edit also puts the warden in a new shard, that takes the start for the cluster's first. Joiners are stopped, but the added member is not.

Test: `edited_sets::a_member_that_comes_with_may_join_is_stopped` and `edited_sets::a_member_that_is_put_back_gets_the_stop_that_it_missed` in `crates/tidegate/tests/turns`.

Cost: when a set gets `may_join`, or is added with it, its members with trips get the default stop.
