# admitted-11: after a power cut, a delivered stop did not brake for up to 0.76 s

Status: fixed

Found by an outside test of what the manual admitted (a model), in 14 of 20 power cuts.

Cause: `clients.txt`, from which a node calls its gateways back, was never synced. [The design](../../recalling-gateways.md) held that a lost list costs only time. But a power cut is just when all three nodes restart together, and that time is a stop's.

Fix: the list's thread syncs it after each change. A cut can still fall between a gateway's new session and that sync. So a client that is already calling a node now heeds a recall of any of its sessions, and not only of its last.

Test: `testing/bugs/reaching/unsynced-clients.py`, in CI, and `addresses::a_client_that_is_calling_heeds_the_recall_of_an_earlier_session` in `crates/link/tests/link`.

Cost: one sync, on a background thread, when clients come or go, and at most 50 a second.
