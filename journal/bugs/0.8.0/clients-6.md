# clients-6: `--append` deleted a whole last event that lacked only its newline

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. An editor saved the archive with no final newline. The next run cut the last line off and exited with 0, and the cursor was already past it.

Cause: every last line with no newline counted as a torn write, even one that parses.

Fix: a line that parses is kept, and gets its newline. A byte order mark, which the same editors add, no longer has the file refused.

Test: `an_archive_that_an_editor_or_a_power_cut_has_left_keeps_every_event` in `crates/tidegate/tests/commands/outlasting.rs`.
