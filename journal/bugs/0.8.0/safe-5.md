# safe-5: `--cursor` with its output in a file synced the cursor, and never the lines

Status: fixed

Found by an outside test (a model) of the fix of [hands-2](hands-2.md), in 2 of 2 runs. After a power cut the file of `history --cursor C >> FILE` lacked 31 of 41 events, with no gap. 0.8.0 has it too.

Cause: only pipes and sockets were waited for.

Fix: a plain file is synced before the cursor is saved. The script needs a loop device.

Test: `testing/bugs/run.py safe-5`.
