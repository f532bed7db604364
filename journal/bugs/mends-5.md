# mends-5: short messages could fail on an idle link between two leaders that broke one way

Status: fixed

Found in the simulator when links between zones came to be open from the start. Until then the test of detours had only cut links that were never opened.

A link that had been open and idle for a second was cut in one direction. Of messages with a deadline of 40 ms, sent twice a second, the third failed as well as the first.

Cause: the node that heard nothing kept calling. Each session that this began at the other end counted as an answer, which ended the detour and barred a new one for a second. Now only a new run or the answer to a ping does. The simulator's link layer begins such a session more readily than the real one, on which this was not tried.

The first guess was that each message waited a tick for a clock sample in vain. Skipping that wait changed nothing, and a trace of the link showed the cause.

Test: `links::so_they_do_if_it_was_open_and_idle` in `crates/sim/tests/contract`.
