# timers-8: one actor's crashes paused its neighbours' timers and reports

Status: partly fixed

Found by an independent test of timers and alarms (a model). A sound timer of 200 ms stood still for 16 s. Script: `testing/bugs/timers/crashing-timer-pauses-neighbours.py`.

Cause: crashes of timers and reports were counted for the type of actor.

Fix: they are counted for each actor. Each crash costs a thread, so the pause for the whole type remains, but only from the ninth actor that has crashed.

Test: the unit test in `crates/proto/src/leader/execute/crashes.rs`.

Cost: a node can lose some more threads before the pause. With nine or more crashing actors of one type, their neighbours still wait.

What is left has a test that is expected to fail: `testing/bugs/timers/crashing-timer-pauses-neighbours.py --many`.
