# waiters-8: missed replies pushed a failed stop out of `explain`

Status: fixed

Found by an outside test of the fixes for admission and clients (a model). The fix of [callers-3](callers-3.md) caused it. A stop expired, a paused client then missed 20 replies of a safety handler, and `explain` no longer listed the stop.

Cause: both have one priority, outcome and reason, and so shared the 16 failures that a node keeps of each sort. By reading, a failed stop could also be folded into such a reply, and then raise no trouble.

Fix: what fails at a client has 16 places of its own, and is folded only with its like.

Test: `missed_replies_push_out_no_failed_stop` in `crates/proto/src/observe/failures.rs`. The folding has none.

Cost: up to twice as many failures are kept.
