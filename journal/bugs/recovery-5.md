# recovery-5: waiting messages were lost if the host that kept its boot had been voted out

Status: fixed

Found by independent tests of recovery and of stops (models). The second find is losses-10. Its node got its SIGTERM first, or had died long before, and only the other two hosts booted. See `testing/bugs/recovery/time-lost-first-stopped.py` and `testing/bugs/losses/time-lost-node-long-dead.py`.

Cause: a pair elects without the member that is out, and only voters gave their marks.

Fix: one of a pair that has no time of its own asks that member, and holds its election for up to 250 ms after its start.

That first fix left a member that starts later (`--late`), since stops must not wait for it. So the pair now serves without the time, but its leader keeps the waiting messages off the schedule, and asks all members for a mark from before the loss. A member keeps its last such marks when it catches up. With one, each message gets a new time of sending, as from its sender. If all lack one, they are missed as before.

Keeping the sender's whole stream back meanwhile, as while a sender is asked, was ruled out: with the third node dead, one blackout would stop a shard's traffic for up to a day. A later message of the same sender to the same actor passes instead, and a fence in the log keeps the earlier ones from being saved by any leader. Timers have started their wait again by then, and safety messages and groups are not saved.

Test: `restarts::the_host_of_a_member_that_is_out_keeps_the_time_for_the_pair`, and the two after it, in `crates/sim/tests/contract`.

Cost: a pair whose third node stays away serves up to 250 ms later after one of its hosts has booted. Its waiting messages are then missed at their deadlines, and not at once.
