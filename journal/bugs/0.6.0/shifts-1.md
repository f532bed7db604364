# shifts-1: a zone that goes on from empty disks ignores an interlock that has left the file

Status: open

Found by an outside test of operators' procedures (a model), in 3 of 3 runs. A shared interlock was renamed while another zone's machine held a key. A zone then lost its disks and went on by order, and its machine entered that key. 0.6.0 does the same.

Cause: a node briefs others only on the rules that it had when it read its disk.

It has no test yet.
