# limits-4: after a takeover, an `ordered` rule runs like members in another order than they arrived

Status: open

Found by an independent test of what is remembered within bounds (a model), with a rolling restart. The group is whole and inside its window.

Cause: the order of arrival is only in the keeper's memory. After a takeover it is that of the renewed claims.

No fix has been tried. A claim would have to carry its message's time, and a new keeper would have to wait for the claims of every shard before it forms a group.

Test, expected to fail: `testing/bugs/limits/keepers-restart-reorders-members.py`.
