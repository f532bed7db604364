# admitted-14: topic files rotted unseen, and one lost file stopped all new readers and backups

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. One byte went bad on each of two disks, and `status` stayed healthy. After the third host was replaced, a reader got 0 of 2,000 records and `backup` failed.

Cause: surveys compared only names. A damaged file was deleted before a copy had come, and nothing could give up a lost one.

Fix: each replica scrubs its files. A damaged one counts as lacking, and is renamed and kept until a copy replaces it. `go-on-without --accept-loss` turns a file that no node has into a gap. See [the decisions](../../topics-lose-nothing.md).

Cost: each replica reads up to 8 MiB a second after a start, and then up to 1 MiB. Damage on two disks within one pass, and then the loss of the third, still loses the file.

Tests: `files_that_rot_on_two_disks_are_mended_though_nobody_reads_them`, `only_a_file_that_no_node_has_is_given_up_and_it_becomes_an_exact_gap`, and with real nodes `a_file_that_no_disk_has_keeps_status_failing_until_it_is_given_up`.
