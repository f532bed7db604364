# vault-3: a backup that was taken with one node down could not be restored without the other two

Status: fixed

An outside test found it, in 3 of 3 runs. `status` printed a `go-on-without` that named no node.

**Cause.** `restore` gave the state only to the members that had a seat at the cut.

**Fix.** It gives the state to all three, and seats the one that was out.

**Cost.** None.

**Test.** `a_member_that_was_out_at_the_cut_is_restored_like_the_others`, in `contract/backups.rs`.
