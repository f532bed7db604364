# backlogs-1: after a gateway had hung under guarded commands, every zone stop failed

Status: fixed

Found by an independent test of backlogs (a model). Ten of ten zone stops failed, with a dozen takeovers. See `testing/bugs/backlogs/hung-gateway-fails-zone-stop.py`.

Cause: a silent gateway leaves a minute's guards behind, here 28,000, and each stop's turn scanned them all, on every replica.

Fix: guards are indexed by cell and expiry, in memory only. A closing is one change, and touches only the unexpired commands of its cell.

Test: `state::guards::tests::a_closing_touches_only_the_unexpired_commands_of_its_cell`.

Cost: an index entry for each cell of each guarded command, and a new variant in the log. A closing still costs what it withdraws.
