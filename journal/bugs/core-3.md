# core-3: a timer ran after its deadline, counted, and was not reported

Status: fixed

Found by an independent test of the core (a model). It was 40 ms late after a wait of 30 s, and 5 s late after a power cut. Script: `testing/bugs/core/timer-runs-past-its-deadline.py`.

Cause: a timer kept only its time on the lower clock, so the doubt that its wait had gathered was dropped.

Fix: a timer with a deadline also logs its time on the upper clock, and its own deadline runs from that. A rule's deadline allows for the drift of the wait, since it is not written for timers and would otherwise end every long one. It does not allow for lost time. A timer that was set before its rule, or by 0.4.0, has no such time and is judged as before.

Test: `timing::a_timers_own_deadline_holds_in_true_time_and_a_rules_allows_for_drift` and the test after it, in `crates/tidegate/tests/turns`.

Cost: a table. A timer whose own deadline is under 0.2% of its wait is now always missed, and is reported only when it rings. For safety timers that was a bug, stops-1.
