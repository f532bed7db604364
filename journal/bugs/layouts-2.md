# layouts-2: a node whose `layouts/` had failed was called healthy

Status: fixed

Found by an outside test of 0.7.0 (a model), in each of at least three runs on real processes. The disks with that directory were shut down under running nodes, and `status` exited with 0, against the manual. The next power cut counted as a restore, and stopped the yard.

Cause: the token's thread only logged its failures. The trouble came from the copy's writer, which had nothing to write.

Fix: [the owner](../layouts-owner.md) has the trouble `layout_uncopied` once no round has been good for 3 s, whether its writes fail or hang.

Tests: `layouts_that_fail_under_a_running_node_are_a_trouble_until_they_are_mended` on real processes, and `a_round_that_hangs_is_a_fault_until_it_ends`.
