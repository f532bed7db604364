# vault-2: nodes that were added after the backup served on beside its restore

Status: fixed

An outside test found it, in 7 of 7 runs. A stop of a set succeeded, and skipped their three running machines.

**Cause.** A restored node refused a caller whose number its layout lacked, before it named its restore.

**Fix.** The restore is judged first. Every node with the key hears of it, and gets no session.

**Cost.** None.

**Test.** `a_node_that_the_restored_layout_lacks_stops_too`, in `commands/backing_up.rs`.
