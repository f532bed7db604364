# admitted-21: copied directories left a group half done, and `status` was healthy

Status: fixed

The manual listed it, and an outside test showed it in 3 of 3 runs, with two zones that were copied at different moments.

**Cause.** Shards compare only their messages to each other, so none can see that a client's group is torn.

**Fix.** A shard that goes on from a copied directory raises `shards_copied` until `release shards`. Raising `shards_disagree` was tried first, but that hid the messages that are known to be lost among the mere doubts. `restore` marks the replicas that it writes, which are of one cut. The torn group itself cannot be mended, since no disk has the lost turn.

**Cost.** A return to sound copies, and the undoing of a restore, need `release shards` too.

**Test.** `copied_directories_are_in_doubt_until_an_order_and_a_restore_is_not`, in `commands/backing_up.rs`.
