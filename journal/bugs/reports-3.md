# reports-3: a rotated `history --append` file lost every later event

Status: fixed

**Found by** an independent test of what the code assumes of Linux (a model).

**How it showed.** After one rotation, 5 of 25 stops were in the files, with no gap and exit 0.

**Cause.** The file was opened once. Events went to the deleted file, and the cursor was saved past them.

**Fix.** Before and after each write the path is compared with the open file. If they differ it is opened again, and lines whose write overlapped the rotation go to the new file too. Only then is the cursor saved.

**Test.** `crates/tidegate/tests/commands/outlasting.rs`: `a_rotated_history_goes_on_in_the_new_file`.

**Cost.** Two `stat` calls for each write. Events that are written at the moment of the rename are in both files, with one id. Nobody can know whether the rotation had read them, and a repeat is the lesser harm. `copytruncate` can still drop lines, which no writer can prevent.
