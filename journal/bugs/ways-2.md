# ways-2: a wide safety turn dropped a counted turn's sends to other actors

Status: fixed

Found by an independent test of the fixes to streams and backlogs (a model), with no fault. The lists with which [backlogs-5](backlogs-5.md) was to be fixed caused it. A stop to 300 cranes ended over half of 20,000 unrelated messages as `Superseded`. Script: `testing/bugs/ways/wide-stop-drops-listed-sends.py`.

Cause: beyond 256 targets, a safety turn counts as having sent to all. That had concerned only a turn that was still running, and now also a list, long after its turn had counted.

Fix: the lists are taken out. No release has written one.

Test: `wide_stops::a_stop_to_hundreds_ends_no_send_to_anyone_else` in `crates/tidegate/tests/turns`. The lists themselves are gone.

Cost: backlogs-5's `broadcast` is as bad as it was.
