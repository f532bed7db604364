# users-4: `tidegate_close` outlasted its timeout

Status: fixed

Found by an outside test of new users' clients (a model). With no cluster and a timeout of 0 it took 0.9 s. It also gave `TIDEGATE_TIMEOUT` for clients that had sent nothing.

Cause: it joined the network thread, which repeats a leave for a second. Before that it waited for a cycle of that thread, even with no send open.

Fix: the thread is told when to give up. The status now depends only on the sends, since the thread's last cycle sends the receipts anyway.

Test: `client::it_does_not_if_its_binding_has_no_time_left` in `crates/tidegate/tests/api`.

Cost: a gateway that closes with no time sends its leave only once. If that is lost it counts as crashed, which is the safe side.
