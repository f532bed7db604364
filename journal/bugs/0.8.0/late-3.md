# late-3: a job that arrived after a late stop's replay was not superseded

Status: fixed

The fix of [berth-1](berth-1.md) left it, and it was shown only in the simulator. A client that could not reach the leader sent a job with a long deadline, and then a stop. The stop had its replay through a gateway or a witness. The job arrived later, and ran. It moved the machine if a resume had come first, or if its handler did not read the latch.

**Cause.** A fence named a message's number, and a late stop carries no numbers of its sender's earlier messages. So the leader could fence off only what it had.

**Fix.** A late stop's fence is its [date](../../stops-by-date.md). Admission and dispatch both check it, and the walk of the sender's inboxes is gone. Two more cases of the kind went with it:

- A witness kept one of the like stops of a key's several senders, and so fenced only that one's jobs. It now keeps one for each sender.
- A message that had skipped the inbox to run in the next batch was under no fence. It is now admitted first. That was found by reading.

**Cost.** One row in the log for each late stop. A shard keeps a row for a day, and at most 4,096 beside those of senders with messages waiting. A job that was sent too soon after the stop to tell is superseded too.

**Tests.** `carried_stops::a_late_stop_supersedes_an_earlier_job_that_arrives_after_its_replay` and `a_witness_fences_off_each_sender_of_like_stops`. Both failed before. The oracle draws such jobs.
