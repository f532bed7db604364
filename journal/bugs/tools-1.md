# tools-1: one node that was killed in its first start kept a new cluster from starting

Status: fixed

Found by an independent test of the operator's tools (a model). The node died before it had renamed the draft of its register. At its next start it counted every shard as having run, and all waited for data that never was. Script: `testing/bugs/tools/killed-first-start-blocks-zone.py`.

Cause: the draft counted as a shard's file, and a directory with such a file and no register has lost that. It is [killed-first-start](killed-first-start.md) in this release's own first start.

Fix: what is left of the register is no shard's data. A damaged register still counts as lost.

Test: `the_registers_draft_that_a_killed_first_start_leaves_is_no_lost_register` in `crates/store/tests/real_disk.rs`.

Cost: none.
