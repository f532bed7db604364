# again-1: a repeated stop let a machine's commands pass again after another holder's resume

Status: fixed

Found by the record check, run by an outside test (a model) on the table of stops: in 6 of 1,433 probes of one round, and then in 3 of 3 runs of a script. No release had it. Two buttons stopped a machine, one resumed, and the other repeated its stop. A handler that does not read the latch then moved the machine.

Cause: a further turn of a stop set its row back from `PassedOver` to `Latched`, since it sets the latch again. But the manual promises that commands are refused until the last resume.

Fix: only the row's end lifts its bar.

Test: `testing/bugs/run.py again-1`.
