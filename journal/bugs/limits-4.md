# limits-4: after a takeover, an `ordered` rule runs like members in another order than they arrived

Status: fixed

Found by an independent test of what is remembered within bounds (a model), with a rolling restart. The group is whole and inside its window.

Script: `testing/bugs/limits/keepers-restart-reorders-members.py`.

Cause: the order of arrival was only in the keeper's memory. After a takeover it was that of the renewed claims.

Fix: a claim says how long its message has waited, and the keeper fills places by that. A message that its own shard has inherited counts from its sending or release, which is logged, and a timer or an alarm from when it was due. A new keeper forms no group in its first 120 ms, in which all claims are renewed, unless that would cut a waiting member's window short.

A takeover can still swap two members that came within the network's jitter or the clocks' doubt of each other. Logging each place in the queue would be exact, but a keeper cannot tell when to forget one whose shard is silent. What is left is open as [rests-5](rests-5.md).

Tests: `owners::like_members_keep_their_order_when_their_owner_has_a_new_leader` and the one after it, in `crates/tidegate/tests/turns`.

Cost: that wait, and one more field in a claim on the wire.
