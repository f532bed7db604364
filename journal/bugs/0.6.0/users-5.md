# users-5: Ctrl-C on `watch` counted as a crash

Status: fixed

Found by an outside test of new users' clients (a model). The machine's own gateway then started with a default stop.

Cause: `watch` handled no signal.

Fix: at SIGINT or SIGTERM it disconnects, and then ends by that signal (`commands/ending.rs`). A thread of its own does that, so a blocked output cannot hold it up.

Test: `test_watch_leaves_at_a_signal` in `python/tests/test_leaving.py`.

Cost: without a cluster, it takes up to a second to end.
