# overload-9: a stop that ran long after the call was reported as delivered within 20 ms

Status: fixed

**Found by** an independent test of overload (a model), and again as clients-13 by one of the clients.

**How it showed.** Stops whose turns began 22 to 260 ms after the call were `Delivered` with a deadline of 20 ms, while their client was busy with a backlog or a wide broadcast. A 3 MB message from Python ran 30 to 50 ms past its deadline.

**Cause.** The clock was read once the message was encoded and the client's lock was held. One holder of that lock put each report of a broadcast into a sorted vector, which is quadratic.

**Fix.** Every way in reads the clock first: Rust's sends, and through `timed_from_now` those of Python, C and `send`. The protocol stamps the message with that time. A broadcast's reports are found through a hash table, and sorted when they are read.

**What did not work.** The first idea was to add the wait to `backdate`. A send that is backdated past its deadline is refused before it leaves, so a late stop would not have tripped.

**Test.** `crates/tidegate/tests/commands/calling.rs`: `the_time_to_encode_a_message_counts_against_its_deadline` and `a_stop_that_is_late_before_it_leaves_still_trips`. Python's encoder has no hook by which a test could slow it, so that path has only `testing/bugs/clients/deadline-starts-after-the-call.py`.

**Cost.** One more clock read for each send. Stops behind a busy client's lock are now refused where they were wrongly delivered; they still trip.

**The wait for that lock.** When 50,000 held messages were sent and their zone was paused, one step took 101,807 units of work. A client looked at them all when they fell overdue, and gave up on any number at once. It now looks into 32 blocks of them, and gives up in [slices](../long-steps.md) that follow each other at once, so reports keep their bound. Test: `largest::a_client_s_steps_do_not_grow_with_its_backlog` in `crates/sim/tests/contract`. One call that sends very many still holds the lock for them all, and a stream's queue is still copied when it doubles.
