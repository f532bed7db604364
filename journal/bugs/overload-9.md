# overload-9: a stop that ran long after the call was reported as delivered within 20 ms

Status: partly fixed

**Found by** an independent test of overload (a model), and again as clients-13 by one of the clients.

**How it showed.** Stops whose turns began 22 to 260 ms after the call were `Delivered` with a deadline of 20 ms, while their client was busy with a backlog or a wide broadcast. A 3 MB message from Python ran 30 to 50 ms past its deadline.

**Cause.** The clock was read once the message was encoded and the client's lock was held. One holder of that lock put each report of a broadcast into a sorted vector, which is quadratic.

**Fix.** Every way in reads the clock first: Rust's sends, and through `timed_from_now` those of Python, C and `send`. The protocol stamps the message with that time. A broadcast's reports are found through a hash table, and sorted when they are read.

**What did not work.** The first idea was to add the wait to `backdate`. A send that is backdated past its deadline is refused before it leaves, so a late stop would not have tripped.

**Test.** `crates/tidegate/tests/commands/calling.rs`: `the_time_to_encode_a_message_counts_against_its_deadline` and `a_stop_that_is_late_before_it_leaves_still_trips`. Python's encoder has no hook by which a test could slow it, so that path has only `testing/bugs/clients/deadline-starts-after-the-call.py`.

**Cost.** One more clock read for each send. Stops behind a busy client's lock are now refused where they were wrongly delivered; they still trip. The lock can still be held for tens of milliseconds when a backlog of 250,000 doubles or fails at once, so a stop button should have a client of its own.

The wait for that lock is open. `open::clients::a_client_s_steps_do_not_grow_with_its_backlog` is expected to fail: when 50,000 held messages are sent and their zone is paused, one step takes 101,807 units of work, where a sliced one may take 30,000. A client gives up on any number at once. A leader's pace of 2,048 a millisecond was not tried, since 250,000 reports would then take 120 ms and pass their bound. Stops need a path of their own round the lock.
