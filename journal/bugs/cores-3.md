# cores-3: a command was handed over after its interlock had closed, if the reopening was logged first

Status: fixed

Found by an independent test of the core (a model). It took one kill, or with no fault a closing in a group and a resume before its verdict. Script: `testing/bugs/cores/command-outlives-stop-logged-second.py`.

Cause: commands were withdrawn only if the cell was still closed once the closing had been logged.

Fix: where a rule takes turns out of order, every closing withdraws.

Test: `overdue::a_closing_that_counts_after_its_reopening_still_withdraws_commands` in `crates/tidegate/tests/turns`.

Cost: a command that was permitted between that reopening and the logging is withdrawn too.
