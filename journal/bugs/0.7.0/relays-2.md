# relays-2: SIGTERM to the manual's Python gateway cost a resume

Status: fixed

Found by an outside test of 0.7.0 (a model). An update of 1,260 gateways would have cost 1,260 resumes.

Cause: the example had no handler, and death by a signal is no exit status.

Fix: the manual's gateways in Python, Rust and C call [`leave`](../../gateway-endings.md) at SIGTERM.

Test: `test_the_manuals_gateways_leave_at_a_signal` runs the manual's text and the example. `watch_leaves_after_its_count_and_at_a_signal` covers `watch`.

Cost: none.
