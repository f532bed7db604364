# manual-7: one disk from before a restore overruled a new stop, if the member that was out knew that it was

Status: fixed

Found by an independent test of the operator's manual (a model). A backup was made while node-0 was out. After the restore the pair delivered a stop. In a blackout node-1 had its disk from before the restore, and node-2 booted late. Nodes 0 and 1 started the abandoned history, and the crane lifted. See `testing/bugs/manual/old-disk-and-member-that-knew-it-was-out.py`, also with `replaced`.

Cause: the roll call lets one node stay silent, because two know of any move. After a restore only one may: a commit is on two disks, one of them is the bad one, and the third member was out or died after its vote. Its log ends where both histories agree, so it believes the first seats that it hears. The fix of [procedures-4](procedures-4.md) caught only a pair whose member happened to look outdated.

Fix, for this and [manual-5](manual-5.md): **no shard starts, and no replica gives way, while a node that could be the only witness to the present history is unheard or objects.** Each replica keeps its *tenure*, the seats under which its own log last bore out its seat (`replication/tenure.rs`). Hearsay does not change that. No other seat changes without a member's log, so the witness is seated in the tenure of the member that missed it all. An election of all members hears every node that is seated in the tenure of a member, or of any node that answers.

Three more cases of the kind were closed with it:

- A witness that had a new history's entries, and had not heard of their commit, passed in a roll call for a node with old seats. It is now a rival.
- `go-on-without` for one node ended the whole roll call, on either side. Giving up one old disk could so start the abandoned history. It now passes over that node, and those that share its seats.
- That order is repeated, and each repeat could pass the named node to the other history. It also did not reach a node that the client's route lacked.

What failed on the way: the model showed that a replica which had given way took the same seats again, from a third node or from its own log, if the present history had no commit on record yet. With three histories it went back and forth between the two wrong ones. It now remembers what it has given up. The simulator showed that the tenure of a history that an operator has given up must end with it.

Test: `crates/sim/tests/contract/witnesses.rs`. The model's walks with `--restores` now take backups while a member is out, change seats before the restore, let the restored shard commit just one entry on two disks, and have blackouts in which any node without a seat finds its disk of the abandoned history. The old rule is among its mutants.

Cost: up to 31 bytes in a shard's meta, and a few more in each claim. A blackout now waits for a dead former member, or for `go-on-without`, if another node has a disk from that member's time, or is one of the first three and has an empty one. No protocol can avoid the first: node for node, it looks like this bug's `replaced` case. `seats::after_a_full_outage_a_shard_resumes_on_its_new_nodes_even_if_one_disk_predates_the_change` expected a start there, and now expects the wait.

## What no protocol can decide

- Which of two histories is the present one, when each has a seat and a log and one bad disk explains either. Nothing on a disk says that it was restored. The shard waits for an operator.
- Anything with two bad disks among the members. If the witness is silent, the member that missed the restore is empty too, and it was not one of the first three, then nothing is left that names the witness. Likewise a newcomer and one more member, both with disks of one abandoned history that had the same members, look like two intact ones.
- A disk that is heard before the restored shard's first commit: see [operator-5](operator-5.md).

## An order that a restore abandoned

Seats that `go-on-without` gave away carry no entry of their own until the next commit. If a restore abandoned them before that, and such a disk turned up, the order took effect late. That had only been read. In the simulator it unseated the only intact disk with a delivered stop, and the stop was lost.

Fix: seats that are an order ahead, and whose proof lacks an election that a replica has proven, are of another history. An order first takes the latest proof that its members have. Without that, one that a replica with an old disk obeyed halted the shard.

A wrong guess: that only a replica which holds its seat by its own log should object. The bad disk's replica gave way, took the order back from a spare, and then passed it on with the newer proof.

Tests: `crates/sim/tests/contract/late_orders.rs`. Each of the two failed with its half of the fix taken out.

Cost: an answer to a probe carries the proof, about ten bytes for each earlier election of all members.
