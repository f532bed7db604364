# brakes-12: an alarm's command from before a stop was handed over after it

Status: fixed

Found by an independent test of the gateways (a model). A demand sent `drive` to an endpoint whose link was down, and a stop came 800 ms later. The gateway got the stop and then the `drive`. timers-4 is the same for a safety command. Scripts: `testing/bugs/brakes/alarm-command-follows-stop.py`, `testing/bugs/timers/alarm-safety-command-follows-stop.py`.

Cause: an alarm kept no time, so each try was a new command, numbered after the stop.

Fix: the time of raising is logged beside the alarm. Before each try it is compared with the cause of the endpoint's latest safety command, and an older alarm is reported as `Missed(Superseded)`. A line keeps only its last command, so an alarm's own safety command logs the cause that it hides. At first that let an alarm supersede its own earlier raising. Where several shards command one endpoint, only the gateway knows all stops, so the command is dated back and the gateway judges it. At first a gateway that had just attached knew none, and was handed the old `drive` after another shard's stop. That is [gates-2](gates-2.md). An alarm that an earlier release stored has no time, and loses to any safety command.

Test: `origins::an_alarms_command_does_not_follow_a_later_stop` and the two tests after it, in `crates/tidegate/tests/turns`, and `crates/sim/tests/synchronizers/swarm_of_alarms.rs`.

Cost: two tables. Alarms that are alike share a row with the first and last time, so one that was raised in between counts as old as the first.
