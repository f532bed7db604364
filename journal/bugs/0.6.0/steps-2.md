# steps-2: a machine with no trip that is added to a stopped set is not stopped

Status: open

Found by models during [the refused work](../../refused-work.md). A set is stopped, and an edit of the cluster file then adds a member. With no trip it has no default stop, so **it can drive**. The manual says that only trips are replayed, which also covers one that joins a changing set.

Commit 60e17934 bars such a machine's endpoints until a new command frees them. That rests on its new features, and was not taken. No other fix was tried. Declare a trip for every machine.

Test, expected to fail: `edited_sets::a_member_with_no_trip_that_is_added_to_a_stopped_set_is_stopped` in `crates/tidegate/tests/turns`.
