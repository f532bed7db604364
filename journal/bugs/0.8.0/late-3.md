# late-3: a job that arrives after a late stop's replay is not superseded

Status: open

It is what the fix of [berth-1](berth-1.md) leaves, and was shown only in the simulator. A client that cannot reach the leader sends a job with a long deadline, and then a stop. The stop has its replay through a gateway or a witness. The job arrives later, and runs. It moves the machine if a resume has come first, or if its handler does not read the latch.

**Cause.** A fence names a message's number, and a late stop does not carry the numbers of its sender's earlier messages. So the leader can fence off only what it has.

**No fix has been tried.** A late stop could carry those numbers, or a fence could hold a date that admission checks.

**Test.** `carried_stops::a_late_stop_supersedes_an_earlier_job_that_arrives_after_its_replay` is expected to fail.
