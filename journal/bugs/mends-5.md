# mends-5: short messages can fail on an idle link between two leaders that breaks one way

Status: open

Found in the simulator when links between zones came to be open from the start. Until then the test of detours had only cut links that were never opened.

A link that has been open and idle for a second is cut in one direction. Of messages with a deadline of 40 ms, sent twice a second, the first and the third are refused as `DeadlineTooShort`, and neither node lists the other as unreached by then. The test allows only the first to fail. The outcomes are true, and no stop is involved.

Cause: the node that hears nothing keeps calling. Each session that this begins at the other end counts as an answer, which ends the detour and bars a new one for a second.

Tried: in `Net::handle_session`, only a new run clears a suspect, and any other session sends it a ping. The test below then passed, with all other contract tests. But that changes the first packets of every cluster, and two drills on narrow links then failed: `stops_that_queue_on_narrow_links_depose_no_leader` and `a_stop_passes_large_payloads_on_a_narrow_link`. Both also fail on other seeds without it ([known-30](0.6.0/known-30.md)), so the fix waits for that one.

Test, expected to fail: `links::so_they_do_if_it_was_open_and_idle` in `crates/sim/tests/contract`.
