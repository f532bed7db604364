# mends-5: short messages can fail on an idle link between two leaders that breaks one way

Status: open

Found in the simulator when links between zones came to be open from the start. Until then the test of detours had only cut links that were never opened.

A link that has been open and idle for a second is cut in one direction. Of messages with a deadline of 40 ms, sent twice a second, the first and the third are refused as `DeadlineTooShort`, and neither node lists the other as unreached by then. The test allows only the first to fail. The outcomes are true, and no stop is involved.

Cause: not traced.

Test, expected to fail: `links::so_they_do_if_it_was_open_and_idle` in `crates/sim/tests/contract`.
