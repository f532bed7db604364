# vaults-3: after two restores from different backups, the archive repeats events

Status: limit

Found by an outside test of restores and accepted losses (a model). A shard had been restored once. Later Tuesday's backup was restored, the history was read, and then Monday's was restored. The `rewritten` gap went back to the first restore, and 13 events were archived twice. None is lost, and repeats keep their ids.

Cause: a reader's place names only the last restore that it has passed. If the shard does not know that one, nothing says which earlier ones they share, so it goes back to the first.

No fix was built. Naming the restore before it too would end this case, and not the one with two lost restores. The whole chain would make every event's id grow with each restore. Times cannot decide it, since an older restore may lie on another branch.

Test, expected to fail: `a_reader_of_a_lost_restore_keeps_what_followed_an_earlier_one` in `crates/proto/src/shard/history.rs`.

The online backup does not end this, though that was expected of it. A restore's identity says which nodes belong together, and not which restores a backup descends from. An exact answer needs the reader's whole chain of restores in each event's id, which has no bound, so the repeat stays and [the manual](../../../docs/history.md) says so. `a_reader_that_followed_a_restore_which_was_given_up_loses_no_stop_and_is_told_of_repeats` in `crates/sim/tests/contract` runs the case with `backup` and `restore`: the reader gets its gap, and loses nothing.

Checked once more. The shard cannot know a branch that it never had, so only the reader can say where that one parted, and each given-up restore in a row needs one more name. Topics' cursors name one parent, and so stand one such restore. Nothing moves and nothing is lost, so the history's ids stay short.
