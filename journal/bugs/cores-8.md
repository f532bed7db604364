# cores-8: a stop that opens an interlock waited behind a failing alarm, as if it were a resume

Status: fixed

Found by an independent test of the core (a model). All 5 stops were missed, though they were declared trips. Script: `testing/bugs/cores/stop-waits-behind-alarm-as-a-resume.py`.

The cause, the fix and the cost are those of [swarm-2](swarm-2.md).

Test: `overdue::a_trip_that_opens_an_interlock_passes_a_failing_alarm` in `crates/tidegate/tests/turns`.
