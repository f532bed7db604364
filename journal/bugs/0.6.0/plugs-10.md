# plugs-10: default stops went on after one had counted, and undid a resume

Status: fixed

Found by a second outside test of clients and gateways (a model). A restarted gateway set its machine up for 4 s before it took a signal. The actor's turns were stop, resume, stop, stop, stop, in 3 of 3 runs.

Cause: the gate asked again each second until the program had taken the default stop's command.

Fix: it asks no more while that command waits in it. A stop's command that merges with later ones in a full queue now closes its trip too.

Test: `open_trips::no_further_default_stop_is_asked_for_while_the_command_of_one_waits_for_a_busy_program` in `crates/sim/tests/contract`.

Runs: The outside script showed the bug before the fix, and now passes on real processes, as does its control.

Cost: none.
