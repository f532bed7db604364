# ways-1: a stop waited behind its actor's bulk to other actors, and never ran

Status: partly fixed

Found by an independent test of the fixes to streams and backlogs (a model), with no fault. The lists with which [backlogs-5](backlogs-5.md) was to be fixed caused it. After a broadcast to 20,000, 5 of 5 stops from that planner's next turn failed. Script: `testing/bugs/ways/stop-waits-behind-a-list.py`.

Cause: every send of an actor that had a list went behind it, whatever its priority and target.

Fix: the lists are taken out. No release has written one. The script still fails: 3 of 5 stops did on a busy machine, refused within 21 to 50 ms. They probably wait for the 20,000 sends of the turn before to be logged, which is backlogs-5.

Test, expected to fail: the script.

Cost: backlogs-5's `broadcast` is as bad as it was.
