# cleat-7: a job that a late stop had superseded held up its sender until its release time

Status: fixed

An outside test (a model) found it in 48287d8d on real processes, in 2 of 2 runs. A job waited 8 s for its release, and a late stop superseded it. After the resume, the sender's next job was refused for too short a deadline. Nothing moved wrongly.

**Cause.** A late stop only logged a fence, and nothing looked at the job before its turn was due. The fence of ids was the same.

**Fix.** After either fence the leader goes through that actor's messages in slices, and misses those behind it. A backlog that a stop in time has fenced off takes the same way, in place of its own.

**Cost.** One look at each of that actor's waiting messages.

**Test.** `carried_stops::a_job_that_a_late_stop_has_superseded_holds_up_no_later_one`.
