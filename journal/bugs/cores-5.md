# cores-5: a rule that permits something only after a stop made the runtime drop a watchdog's stop

Status: fixed

Found by an independent test of the core (a model), after a cut of 1.5 s between zones. The stop was a declared trip, and the machine drove. Script: `testing/bugs/cores/permit-rule-drops-watchdogs-stop.py`.

It is [swarm-2](swarm-2.md) on real processes, found in the same hour by reading the code. That file has the cause, the fix, the tests and the cost.
