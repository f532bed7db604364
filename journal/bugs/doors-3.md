# doors-3: safety broadcasts beside an ordinary turn that also broadcast stalled the leader

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The fix of [cores-4](cores-4.md) caused it. With 40 broadcasts to 1,260 during one turn that sent to 3,000, the leader stalled for up to 181 ms and was deposed. Script: `testing/bugs/doors/wide-stops-stall-the-leader.py`.

Cause: the list of targets had each one again for every send, and each send of the ordinary turn searched it all.

Fix: a target is listed once. The search is still linear, so it grows with the product of the two turns' targets.

Test: `state::sends::tests::repeated_broadcasts_do_not_lengthen_the_search` in `crates/proto`.

Cost: one pass over the list for each such change in the log.
