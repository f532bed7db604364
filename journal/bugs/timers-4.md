# timers-4: an alarm's safety command from before a stop was handed over after it

Status: fixed

Found by an independent test (a model), with `testing/bugs/timers/alarm-safety-command-follows-stop.py`. It has the cause of [brakes-12](brakes-12.md), which gives the fix, its tests and its cost.
