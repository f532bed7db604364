# tools-8: an edit made an actor a member of a stopped set, and it was never stopped

Status: fixed

Found by an independent test of the operator's tools (a model). Script: `testing/bugs/tools/member-by-edit-never-stopped.py`.

Cause: a warden that met a set for the first time took all its members for the first ones. And a member that was put back into `may_join` still counted as in.

Fix: a warden that has run before takes them all for added, so they get the set's stops. A shard notes a member that is out of `may_join`, and has it enter anew when it is back.

That left a warden which the same edit had put in a new shard. It took its own first start for the cluster's, so joiners were stopped and added members were not. A reading found that, and the simulator showed it. Now such a warden asks the cluster's first shard, which is the only one that has surely run on the first files. Until it has the answer, or the set has been resumed, it answers no member and no joiner. Letting each member's own shard decide was ruled out, since that can be new too.

Test: `edited_sets::a_member_that_comes_with_may_join_is_stopped`, the two tests after it, and `edited_sets::a_member_that_is_put_back_gets_the_stop_that_it_missed` in `crates/tidegate/tests/turns`.

Cost: when a set gets `may_join`, or is added with it, its members with trips get the default stop. At a cluster's first start, a set's members with trips and its joiners wait for the first shard too, even in another zone, unless the set is resumed. Two more words on the wire.
