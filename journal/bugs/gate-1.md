# gate-1: a resume timer that fell due in a power cut undid a stop that came afterwards

Status: fixed

Found by a reading of the code (a model), and shown in the simulator only. A timer of 8 s was pending over a blackout of 20 s. A stop was delivered, the timer rang, and the interlock let a drive pass.

Cause: after a blackout a timer waits out its time again, and was ordered against stops by the end of that wait. The fix of [doors-2](doors-2.md) was suspected, but safety timers with no deadline were ordered so before it too.

Fix: nobody can say whether it was truly due before such a stop, so the machine stays stopped. A resume timer that waited through the latest blackout is `Missed(Superseded)` by any closing since. Timers that waited through it together keep their order, so a stop timer among them does not count.

To date every such timer back was weighed. That is doors-2 again, and it would let an opening undo a stop timer.

Left open:

- An ordinary timer is still ordered by the end of its new wait. The shard cannot tell that case from doors-2, and could not report it ([rests-1](rests-1.md)).
- Only the latest blackout is logged, so a stop between two of them does not end a timer that waits through both ([rests-2](rests-2.md)).

Test: `overdue::full_outages::a_resume_timer_that_a_full_outage_put_off_does_not_undo_a_stop_that_came_since` and the test after it, in `crates/tidegate/tests/turns`.

Cost: such a resume is also missed, with a report, where the blackout was short and the stop truly came first. After a further takeover, a stop timer that waited with it [can end it too](rests-8.md). A stop timer that is [taken for a resume](sets-3.md) is ended in the same way, and its machines go safe.
