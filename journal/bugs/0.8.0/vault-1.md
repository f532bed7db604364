# vault-1: after a restore, a node that returns late undoes every `apply` since

Status: open

An outside test found it, in 7 of 7 runs. The backup had version 1, the lost cluster version 7, and the restored cluster had counted on to 4. A fourth node then brought version 7 back. A new rule was dropped, or new clients lost the cluster.

**Cause.** A restore gives the data a new identity, but versions are ordered by their numbers alone, and those are used again.

**Tried.** The first version after a restore took the restore's id as its number. That ended this bug, but let a trial's layout overrule its original's, so it was [undone](../../refounding.md#numbers). A version must name its restore instead.

**Test.** `no_change_after_a_restore_is_undone_whatever_past_each_host_has`, in `contract/layouts.rs`, is expected to fail.
