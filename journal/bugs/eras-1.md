# eras-1: a client can use up the eras, and so make backups fail

Status: fixed

A node takes the era of any envelope, and a backup needs one that no node has reached. So a client that names the greatest makes every backup fail, until all processes have been down together. No correct client does that.

If it names one just below, the next backup succeeds and logs the greatest. Then no restart helps. By reading, a restore of that backup does, since a cut holds the era of the one before it.

No backup is wrong, and no data is lost. These bounds on a client's word were weighed on paper:

| Option | Why not |
|---|---|
| Only an operator's key raises the era. | Any client carries causes from a shard that is cut to one that is not. |
| A client raises it by a bounded step, or up to a planned cut. | A node that has restarted can be any way behind. It would pass a correct client's message on with too low an era, and the backup would silently have a turn without its cause. |
| An envelope that is too far ahead is dropped. | Wide groups raise the era, and a start reads only that of the last cut. So after a blackout a correct client is far ahead, and its stops would be dropped. Many small steps also pass the bound. |

## Fix

An era is now a cut's number and a count of wide groups' commits since it. A node takes a later cut from a client only with its *proof*, a 64-bit code under the cluster's key. Leaders give that to the operator who plans the cut, and each node gives it to a client with the first envelope of that era. So a correct client can bring any node up to date, and no other can begin a cut. Wide groups no longer overtake a plan, so the growing lead is gone.

| Choice | Why |
|---|---|
| The code is under the 64 bits that a rotation keeps. | Under the whole secret, a client's proof would lapse at a rotation, and its cause could be missed. |
| Both parts are one varint, and the proof follows only after a cut. | A field of its own would add a byte to every envelope. This adds none until the first backup, and then up to five. |
| A cut with no proof is ignored, and the envelope is read. | No stop may be dropped for a backup's sake. |

Two ways without a key were weighed. With 128 bits and a bounded step nobody could use the eras up, but the operator's own jump would pass the bound at relays. Letting a client begin only a planned cut would still let one that keeps running spoil every try.

A broken client can still use up the count of commits. No turn then goes ahead of a wide group's member, which costs time, and the next backup ends that.

Tests: `a_client_that_has_named_nearly_the_last_era_keeps_no_backup_from_being_taken` and the two after it in `crates/sim/tests/contract/backups.rs`, and `the_proof_of_a_cut_outlasts_a_rotation_and_fits_no_other_cut_or_cluster` in `crates/link`.
