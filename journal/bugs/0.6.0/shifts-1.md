# shifts-1: a zone that goes on from empty disks ignores an interlock that has left the file

Status: fixed

Found by an outside test of operators' procedures (a model), in 3 of 3 runs. A shared interlock was renamed while another zone's machine held a key. A zone then lost its disks and went on by order, and its machine entered that key. 0.6.0 does the same.

Cause: a node briefs others only on the rules that it had when it read its disk.

Fix: a node renews its briefing as it runs, and whenever it is asked for it. A first fix renewed it only every 2 s, which left a loss just after the edit.

Tests: `restarts::a_zone_that_goes_on_from_empty_disks_obeys_an_interlock_that_was_renamed` in `crates/tidegate/tests/turns`, and `testing/bugs/turns/emptied-zone-ignores-renamed-interlock.py`.
