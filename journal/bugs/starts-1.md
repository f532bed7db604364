# starts-1: after a restore, an actor that was crossing had no ordinary turn any more

Status: fixed

Found by an independent test of the fixes to edited sets (a model). The fix of [tools-4](tools-4.md) caused it. The old set's keeper had a copy from before the actor joined. Script: `testing/bugs/starts/crossing-is-held-for-good-after-restore.py`.

Cause: a circle. The actor entered that set anew, and its turns waited for that. But it was leaving, so its place waited for the `joined` of the new set, which is an ordinary turn.

Fix: at first, only an actor that meant to stay was held. That left [hatches-2](hatches-2.md) and [hatches-3](hatches-3.md). Now one that is leaving is held too, and goes on entering.

Test: `crossings::a_crossing_ends_though_its_old_sets_keeper_is_restored_from_before_it_joined` in `crates/tidegate/tests/turns`.

Cost: that of hatches-2.
