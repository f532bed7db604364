# tokens-5: with a full root disk, a power cut counted as a restore

Status: fixed

Found by an outside test of the fixes for restores (a model). The tokens had caused it. A node that could make no new file in `layouts/` had no proof, and two such nodes stopped every machine.

Fix: a token that exists is written over in place, which needs no space on ext4 or XFS. On a full file system that copies on write there is still no proof, and so the machines stop.

Test: `a_full_disk_outside_costs_no_proof` in `crates/store/tests/continuity.rs`.

Cost: none.
