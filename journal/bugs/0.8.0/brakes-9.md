# brakes-9: an actor's stop that committed after its deadline was never sent

Status: fixed

An outside test showed it in 4 of 4 runs. A pause of 60 ms in the sender's followers was enough, and so was a slow turn with no fault. The gateway heard nothing, though its own zone was healthy.

**Cause.** A sender gave a message up 30 ms after its deadline, even one that had never left.

**Fix.** The sender [repeats a trip's stop however late](../../carried-stops.md), until the target's leader has logged it.

**Cost.** A stop that was `Refused` or `Missed` can still stop the machine. After a takeover of the sender's shard, only stops with no final report are repeated.

**Test.** `an_actors_stop_that_commits_after_its_deadline_still_trips_and_latches` and `a_stop_that_reached_nobody_counts_when_its_link_is_back_however_late`, in `turns/carried_stops.rs`.
