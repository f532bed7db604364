# losses-4: after a restore, a node that held no replica erased all three

Status: fixed

Found by an independent test of restores (a model). Any node that remembered later seats made each member erase its log. See `empty-node-erases-restore.py`, `restore-over-the-directory.py` and `other-zone-erases-restore.py` in `testing/bugs/losses`.

Cause: a replica took seats from any route, and erased its log on hearing that it had left and returned.

Fix: a route only makes a replica ask the members that it names. No change of seats erases a log. One that has left keeps its log until a leader says that all members have caught up. Seats of another history are refused, as in [operator-5](operator-5.md).

Test: `histories::the_seats_that_a_former_stand_in_remembers_erase_nothing` and `a_restore_that_hears_of_later_seats_at_once_keeps_its_data`.

Cost: a node that has left holds its copy, on disk and in memory, until its successor has caught up.
