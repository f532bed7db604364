# hands-2: `--cursor` passed lines that lay unread in a pipe

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. The reader of `history --follow --cursor FILE` died with input unread, and the pipeline was started again. 11 of 13 events reached neither reader, with no gap and exit code 0.

Cause: the cursor was saved once the pipe had taken the bytes, and a reader that had gone counted as a success, as under `| head`.

Fix: the cursor is saved only once a pipe or socket is empty again, and with `--cursor` a reader that has gone is a failure. `subscribe` has the same code. What a reader has read and not stored cannot be known from outside, and over TCP only that its host has the bytes. The manual says to keep the cursor in the reader's own transaction for that.

Cost: with `--cursor` the command writes no further batch until the reader has read the last.

Test: `a_cursor_passes_no_line_that_its_reader_has_not_read` in `crates/tidegate/tests/commands/relaying.rs`.
