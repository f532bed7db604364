# recovery-14: an older key file undid a revocation, and the stock command's safety key could resume

Status: fixed

**Found by** an independent test of recovery (a model).

**How it showed.** After the old file was put back and reloaded, a revoked key's resume was delivered. With `resume = "clear"` in the rules, a default button key from the stock command released the brake.

**Cause.** A reload replaced the keys whole. `key issue` ignored rules that it could not read, and so knew no resume but `resume`.

**Fix.** A node keeps every name that it has seen revoked, in memory and in `revoked.json`, and adds them to any key file. A binary that cannot run the cluster's files refuses to issue a safety key that names no kinds, since it cannot know which of them undo a stop.

**What did not work.** Remembering dropped secrets in the same way was considered and left out: a wrong key file, put right a minute later, would have shut the node out for good.

**Test.** `crates/tidegate/tests/commands/outlasting.rs`: `an_older_key_file_undoes_no_revocation` and `a_binary_that_cannot_read_the_rules_issues_no_default_safety_key`.

**Cost.** A revocation can no longer be taken back by editing the file; issue a key under another name. Such keys need `--kind` or the nodes' own binary. A node with an empty disk knows only what its key file says, and a key file from before a rotation still brings the old secret back.
