# brakes-3: an alarm's resume undid a stop that was sent seconds later

Status: fixed

Found by an independent test of the gateways (a model). The alarm was raised during a cut between zones, and ran after the cut healed. Script: `testing/bugs/brakes/alarm-resume-undoes-later-stop.py`.

Cause: only messages and timers were compared with the actor's latest stop, and an alarm had no time to compare.

Fix: a hand-over carries the age of the raising, and dispatch makes one test for every resume, on its origin. The raiser is told `Missed(Superseded)`. The first fix dated an alarm by its logging, so one whose shard was paused over the lapse and the stop still undid the stop. It is now dated by the lapse.

Test: `origins::an_alarms_resume_undoes_only_a_stop_that_came_before_its_arming` in `crates/tidegate/tests/turns`.

Cost: a hand-over is about 50 bytes longer.
