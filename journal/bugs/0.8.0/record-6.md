# record-6: a dynamic set forgot a backdated stop that only a follower had received

Status: fixed

An outside test showed it in 3 of 3 runs. The stop was dated to before the set's last resume, and reached only followers that were cut off. A joiner then drove.

**Cause.** A witness kept only the backdated time, so the earlier resume seemed to have ended the stop.

**Fix.** A message [has a second time](../../carried-stops.md), at which it was given. Witnesses, trips and replays all carry that one.

**Cost.** Only a backdated message has the second time in its frame.

**Test.** `a_set_keeps_a_stop_that_is_backdated_to_before_its_resume`, in `turns/carried_stops.rs`.
