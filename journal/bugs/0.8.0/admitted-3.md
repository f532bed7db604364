# admitted-3: a restore unparked a machine that was in repair

Status: fixed

The manual warned of it, and an outside test showed it in 4 of 4 runs. A machine was parked after the backup. After the restore no command said so, and its set's resume moved it.

**Cause.** A parking was only a fact in the shard's state, which a restore or an accepted loss replaces.

**Fix.** Each node [notes its shards' parked actors](../../restores-keep-still.md#parkings) beside its data and in `layouts/`, and has the leader park again any that the log lacks. `restore` lists them, and names the nodes whose note is lost.

**Cost.** A thread and two small files on each node. A node that was down from before an `unpark` until after a later loss parks that machine again.

**Test.** `a_restore_unparks_no_machine_while_any_node_has_its_note`, in `commands/backing_up.rs`.
