# timers-8: one actor's crashes paused its neighbours' timers and reports

Status: fixed

Found by an independent test of timers and alarms (a model). A sound timer of 200 ms stood still for 16 s. Script: `testing/bugs/timers/crashing-timer-pauses-neighbours.py`.

Cause: crashes of timers and reports were counted for the type of actor.

Fix: they are counted for each actor. Each crash costs a thread, so the pause for the whole type remains, but only from the ninth actor that has crashed.

Test: the unit test in `crates/proto/src/leader/execute/crashes.rs`.

Cost: a node can lose some more threads before the pause. With nine or more crashing actors of one type, their neighbours still wait.

Second fix: crashes pause neighbours only once the node is a quarter of the way to being worn out, which is 128 aborts or 16 overflows. Even then, actors whose last such turn returned are counted apart from the rest, so a timer that has been ticking does not wait for actors that crash at their first try.

Tests: two more unit tests in `crashes.rs`, and `testing/bugs/timers/crashing-timer-pauses-neighbours.py --many`, whose longest gap was then 210 ms.

Cost: a node loses more threads before the pause. The pause itself stays for larger waves: each crash costs a thread for good, and nothing says beforehand which turn will crash, so without it one node after another would have to restart.
