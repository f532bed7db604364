# vault-9: a backup could not be restored at addresses that the cluster once had

Status: fixed

An outside test found it, in 3 of 3 runs. The nodes listened at the addresses of the lost site.

**Cause.** A start takes an address that `apply` has replaced for an old file's, and `restore` did not take the file's addresses itself.

**Fix.** As for [vault-8](vault-8.md). Former addresses count if every node moves, and the node has not run with that file.

**Cost.** A wiped host that is given a file from before a move of the whole cluster is restored at the old addresses. `restore` lists them.

**Test.** `a_backup_is_restored_at_addresses_that_its_cluster_has_left`, in `commands/backing_up.rs`.
