# stops-1: a stop timer of 12 s with a deadline of 20 ms never stopped its machine

Status: fixed

Found by an independent test of the fixes to timers (a model), in plain use: 8 of 8 such timers were `Missed(Expired)`. Script: `testing/bugs/stops/long-timer-never-runs.py`. No release had it.

Cause: the fix of core-3 took the drift of a timer's wait, 0.2%, out of its own deadline. Its author knew, and wrote it down as a cost. That was the wrong guess: for a watchdog, a true report of a miss is far worse than a stop that is 12 ms late.

Fix: a safety timer's deadline runs from the end of that drift, as a rule's does. A declared resume keeps the strict reading. Time that was lost still ends either.

Not taken: to report a closed window as the timer is set. A periodic timer that is set again in `outcome` would then spin. So an ordinary timer with such a deadline is still reported only when it rings.

Test: `timing::the_drift_of_a_long_wait_never_ends_a_stop` in `crates/tidegate/tests/turns`.

Cost: a safety timer can again pass its own deadline by up to 0.2% of its wait, unreported.
