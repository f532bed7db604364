# strain-5: a flood of bulk starves control messages and turns of over 40 KiB

Status: open

Found by an outside test under stress (a model), on real processes. With syncs of 2 ms, no control message of 60 KB got through in 900 ms, while 76,000 bulk messages did.

Cause, by reading: pieces are logged only while under half of the log's allowance is uncommitted. Bulk may fill 60%, and is admitted earlier in each step. No fix was tried.

Test, expected to fail: `open::admission::large_control_messages_pass_a_flood_of_bulk` in `crates/sim/tests/contract`. None of ten gets through, with syncs of 8 ms. Those of 2 and 4 ms did not show it. Its first form failed beside little bulk too, for its slow disks alone. So it now checks that case first.
