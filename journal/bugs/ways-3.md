# ways-3: a listed payload of 4 MB failed other senders' stops

Status: fixed

Found by an independent test of the fixes to streams and backlogs (a model), with no fault. The lists with which [backlogs-5](backlogs-5.md) was to be fixed caused it. 9 to 38 of 2,000 stops failed. Script: `testing/bugs/ways/listed-payload-holds-stops.py`.

Cause: as read from the code, a list's slice was logged in one step, where a turn's large changes are staged.

Fix: the lists are taken out. No release has written one.

Test: `the_largest_payload_arrives_whole_and_holds_up_no_stop`. The lists themselves are gone.

Cost: backlogs-5's `broadcast` is as bad as it was.
