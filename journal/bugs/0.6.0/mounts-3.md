# mounts-3: a node that is left out of a restore from live snapshots undoes it

Status: fixed

Found by an outside test of late mounts and restores (a model). A group was half done in 2 of 2 runs.

Cause: the shard waited only for entries that the later disk knew to be committed. A disk notes that at an election, and after each 256 KiB. The developer of [tokens-4](tokens-4.md) had seen this, and wrongly took it for a case of [admitted-7](admitted-7.md).

Fix: it waits for any entry that both others lack. Noting the commit at SIGTERM would have left a restore after a crash.

Test: `going_back::so_it_does_if_the_copies_are_snapshots_of_running_nodes` in `crates/tidegate/tests/turns`.

Cost: two members that are moved together need an order if the third has an entry that never counted. Naming one of the two loses nothing. Late mounts did too, until the fix of [closing-1](closing-1.md).
