# dates-4: a declared resume with an ordinary handler undoes a later stop

Status: fixed

Found by an outside test of the fixes for stops (a model). `check` says that a later stop supersedes it, but its old timer runs after one. 0.6.0 does the same.

Cause: dispatch compares dates only for turns of the latch.

Fix: it compares them for every resume. For that an ordinary resume never takes the path of plain messages, its timer logs when it was set, and it shares its batch with no other turn of its actor. No stop goes ahead of one whose wide group is undecided, since it would then run again after that stop. That last case was found by reading, and has no test.

An ordinary stop that closes a rule leaves a resume to that resume's own rules. That now includes shared rules, or a stop for one key would end the resumes of all others.

`check` could have refused an ordinary kind in `resumes`. But the name `resume` declares one too, so working programs would no longer start.

Test: the last four of `standing_stops::ordinary` in `crates/tidegate/tests/turns`. `testing/bugs/stops/ordinary-stops.py` runs in CI.

Runs: its script and the control passed on real nodes, once each.

Cost: ordinary resumes are not batched. A timer that was set before its kind was judged has no time, so any earlier stop supersedes it. Its actor is told.
