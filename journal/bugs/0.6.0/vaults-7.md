# vaults-7: `check` passed a second upgrade that every node then refused

Status: fixed

Found by an outside test of backups and keys (a model), in the first fix for [mounts-4](mounts-4.md).

Cause: only a node's start made that check.

Fix: the refusal is gone, and the nodes start. `check` reads the layout through the same function as they do.

Test: that of mounts-4.

Runs: the finder's script passed once, with the real 0.6.0.

Cost: none.
