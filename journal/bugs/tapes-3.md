# tapes-3: a gateway forgot when a stop was made, and handed over another actor's older move

Status: fixed

Found by an independent test of the gateways (a model), with no fault. Script: `testing/bugs/tapes/older-move-follows-overtaken-command.py`.

Cause: a safety command whose turn counts after its actor's stop leaves "go safe" on the line, with its own, older time. The gateway, the leader and the welcome all go by a line's last command.

Fix: the times on a line never go back.

The script still failed once in 20 tries, for a drive whose turn had begun after the stop on a busy machine. My first change to it counted only drives within 300 ms, and an independent check found that it then passed on the old code too. Counting those that follow a "go safe" failed on the new code instead. It now dates each drive's turn by the time that the command has left.

Test: `shared_gate::a_command_that_counts_late_does_not_hide_its_actors_stop` in `crates/tidegate/tests/turns`.

Cost: none.
