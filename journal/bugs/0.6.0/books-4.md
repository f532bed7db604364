# books-4: a member that can no longer run is still gathered

Status: open

Found by an outside check of clients' records (a model), on real processes with no fault. An interlock closed on a member of an `atomic` rule that was waiting for its partner. When that came, both were missed with over 4 s left, in 10 of 10 tries. So it was if its permit went stale or its actor retired.

Cause, by reading: an item that has claimed is not woken by a closing or by its permit's end, so its claim stays.

No fix was tried, for lack of time. Such an item should be woken by its cells too, and give up its claim while its own gate is closed.

Test, expected to fail: `unfit_members::a_member_is_not_gathered_while_an_interlock_holds_it` in `crates/tidegate/tests/turns`.
