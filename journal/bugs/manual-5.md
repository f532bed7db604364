# manual-5: after a restore, two old disks of nodes without a seat outvoted an intact member

Status: fixed

Found by an independent test of the operator's manual (a model). In the abandoned history two other nodes had taken seats. In a blackout they had their disks from then, the intact member gave way to them, and a delivered stop was lost. See `testing/bugs/manual/old-disks-outvote-a-member.py`, also with `empty`.

Cause: a replica gave way to any two that shared seats with it in *their* history. Under its own seats they were no members, so both disks were allowed to be old.

Fix: the rule of [manual-7](manual-7.md), in `replication/rivals.rs`. If its own history were the present one, another of its members would have an intact disk, and a tenure that names it. So it gives way to two that are its own fellows, or once the whole zone has answered and none stands by it.

What failed on the way: with the first condition alone, one bad disk from a history with other members stopped the shard until an operator came. `histories::one_disk_from_before_a_restore_overrules_nothing` showed that.

Test: `witnesses::old_disks_of_nodes_without_a_seat_do_not_outvote_a_member`, and the model's walks with `--restores`, which have the old rule among their mutants.

Cost: in this bug's case the shard waits for an operator. After a blackout, one disk from a history with other members holds its shard up for about half a second more, and for as long as any node of the zone is down.
