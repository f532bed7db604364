# record-4: a member that missed a backdated stop of its set never got it

Status: fixed

An outside test showed it in 3 of 3 runs. A holder resumed a set, and then sent a stop that was dated to before that resume. The member that the broadcast missed drove while the set was stopped.

**Cause.** The set kept the stop by its arrival, but spread it with the backdated time. The member's shard found the resume later, and dropped the stop.

**Fix.** A message [has a second time](../../carried-stops.md), at which it was given. Stops are ordered against resumes by that, and backdating moves only the deadline.

**Cost.** Only a backdated message has the second time in its frame.

**Test.** `a_set_gives_a_member_the_stop_that_passed_it_by_if_that_is_backdated_or_repeated`, in `turns/carried_stops.rs`.
