# signs-1: all was green while a gateway's program hung

Status: fixed

Found by a test of 0.7.0's live page in a browser (a model). `watch` printed to a full FIFO, and six lifts were missed at the gateway. After 90 s the page said "Healthy" and "8 of 8", and the next stop did not brake the crane.

Cause: only a signal that still waited in the gate made a gateway hung. An ordinary command waits elsewhere, and is dropped when it expires.

Fix: a program that lets a command expire is hung until it takes a signal (`client/attention.rs`). That is in the protocol's client, so it holds for Rust, Python, C and `watch`.

Not every expiry is the program's doing: a command may come with no time left, or be held back by the gate. So the program is woken until it asks, and is blamed only if it has not asked for 50 ms. The state could have ended when the program next asks, but one that always asks too late would then flicker between red and green.

Test: `a_program_that_lets_a_command_expire_is_hung_until_it_takes_one`, and `a_program_is_not_hung_for_a_command_that_its_gate_held_back`.

Cost: a gateway that was slow once stays red until its next command.
