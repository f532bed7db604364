# safe-6: one start of an empty node hid that the parkings were lost

Status: fixed

Found by an outside test (a model) of the fix of [admitted-3](admitted-3.md), in 2 of 2 runs. Data and `layouts/` were lost, and each new host's node ran for a second before the restore. `restore` then did not warn that it has no note of parkings, and a machine in repair drove at its set's next resume.

Cause: a node wrote an empty note at every start.

Fix: it writes its first note only once one of its replicas has a commit. By reading, hosts that have run another cluster of that key and name, such as a trial, still have a note, and get no warning.

Test: `testing/bugs/run.py safe-6`.
