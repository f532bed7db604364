# sets-3: with no trip declared, an overdue stop that looks like a resume never runs

Status: fixed

Found by a reading of the fix of [swarm-2](swarm-2.md) (a model), and shown in the simulator. A door's interlock is closed by `resume` and opened by `stop`, and no rule is closed by `stop`. A watchdog's stop is held up by an outage, and a resume comes after its lapse. The stop is `Missed(Superseded)` and the actor's machines go safe, but its latch is not set, so the next ordinary command can move them. An alarm is owed until its turn counts.

Cause: the fix of [ledgers-10](ledgers-10.md) ends an overdue safety turn that would open what a later safety message has closed. Swap the two names, and this rule is the usual one, in which `stop` closes and `resume` opens. Nothing else in the files says which of the two brakes.

At first no fix was built, since each way that was worked through is worse:

- To run the turn and leave out its opening, as for any other turn, lets an old resume clear the latch after a later stop, and command the machine.
- To go by the message's name is a guess.
- To refuse such rules unless a trip is declared would refuse every plain interlock of a stop and a resume, in clusters that run today.

A trip for the stop avoids it, and so does any interlock that the stop closes.

Test: `overdue::an_overdue_stop_runs_though_no_trip_names_it` in `crates/tidegate/tests/turns`.

Fix: under [the rule of restarts](../restart-after-stop.md) the file says which message is the stop, and a stop always runs. The name `stop` is the default after all.
