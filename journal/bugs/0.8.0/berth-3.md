# berth-3: a successor that left during its wait let the machine's other endpoint drive

Status: fixed

Found in 3bb0684c by an outside test (a model) of the fix of [quay-2](quay-2.md), in 3 of 3 runs. A crashed gateway's successor got SIGTERM within its 12 s, and the winch took moves with no stop or resume.

Cause: the bar stood only while a gateway was attached. That was on purpose, to spare a machine whose gateway leaves with a trip open, and it was wrong.

Fix: it stands for as long as the log says that a default stop is owed.

Cost: after such a leave, the machine's other endpoints wait for that endpoint's next gateway.

Test: `growing::leases::nor_once_that_successor_has_left`.
