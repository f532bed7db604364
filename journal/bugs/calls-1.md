# calls-1: one actor's hung stop barred all other actors' stops

Status: fixed

Found by an independent test of the fixes to hung handlers (a model). Ordinary handlers that hung in 40 actors had a node's share of threads, and one other actor's stop hung. Then 26 of 26 sound stops were missed, with idle cores. Script: `testing/bugs/calls/threadless-stops.py`. No release had it.

Cause: the fix of timers-7 made a kind wait once the share was full and that kind had one overdue job. It did so for safety turns too.

Fix: safety turns may take half as many threads again, which ordinary kinds that block cannot take from them. To exempt them altogether would let a broadcast stop that hangs use up the process's threads.

Test: `hangs::one_hung_stop_bars_no_other_actors_when_ordinary_turns_have_their_share_of_threads` in `crates/sim/tests/contract`.

Cost: blocked handlers can take half of the process's threads, not a third. Stops still wait once hung stops have taken that reserve too.
