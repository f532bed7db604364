# mends-5: short messages can fail on an idle link between two leaders that breaks one way

Status: fixed

Found in the simulator when links between zones came to be open from the start. Until then the test of detours had only cut links that were never opened.

A link that has been open and idle for a second is cut in one direction. Of messages with a deadline of 40 ms, sent twice a second, the first and the third are refused as `DeadlineTooShort`, and neither node lists the other as unreached by then. The test allows only the first to fail. The outcomes are true, and no stop is involved.

Cause: the node that hears nothing keeps calling. Each session that this begins at the other end counts as an answer, which ends the detour and bars a new one for a second.

Fix: in `Net::handle_session`, only a new run clears a suspect, and any other session sends it a ping. That changes the first packets of every cluster, and moved two drills on narrow links onto [known-30](0.6.0/known-30.md). So it waited for [the fixes for links](../link-fixes.md).

Test: `links::so_they_do_if_it_was_open_and_idle` in `crates/sim/tests/contract`, which was an expected failure. It was not tried on real processes.

Cost: one ping.
