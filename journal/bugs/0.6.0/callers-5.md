# callers-5: a gateway with many waiting commands could not drain them

Status: fixed

Found by an outside test of clients and connectors (a model). Of 20,000 commands with releases, over 9,000 expired, and the gateway used 6.8 s of processor.

Cause: taking one command passed over the whole queue twice, and a third time if none was ready. Replies had the third pass too.

Fix (`client/queue.rs`): commands that must wait are set aside by sender, and only each sender's first is looked at. Each is still judged as it is handed over. A queue of over 64 is swept for superseded commands once a tick, and not at each take.

Test: `endpoints::taking_a_command_does_not_pass_over_all_that_wait` in `crates/sim/tests/contract` counts the work. Without the fix it was 8,000,000 looks for 2,000 commands, against a limit of 200,000.

Runs: the outside script, once, with a test build: 0 of 20,000 failed, 2.3 s of processor, and the slowest trip took 3.5 ms.

Cost: in a long queue, a superseded command may be reported a tick later.
