# outside-2: `--append` trusted lines that were never synced

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. `subscribe --append --cursor` was killed between a write and its sync. The next run saw the lines, and saved its cursor after them. After a power cut the last 100 of 200 records were zeros, the command refused the file, and with the zeros cut off those records were gone with no gap.

Cause: opening the archive synced its folder, and not the file.

Fix: it syncs the file before the cursor passes its lines. Zeros at the end of the last line now count as a torn write, since a power cut between a write and its sync leaves those with no other fault. `history --append` has the same code.

Tests: `testing/bugs/run.py outside-2`, which needs `strace` and a loop device, and for the zeros `an_archive_that_an_editor_or_a_power_cut_has_left_keeps_every_event` in `crates/tidegate/tests/commands/outlasting.rs`.
