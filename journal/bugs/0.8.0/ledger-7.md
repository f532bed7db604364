# ledger-7: if a repeat's packet is lost, its job still runs after its sender's stop, and the machine is handed the move

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer, and a machine moves if no trip or interlock covers it
- **Takes:** As mill-1, and the repeat's packet is lost (large packets of the feed are dropped for 25 ms). The job's rule is met before the repeat is sent again, which took 1.2 s with a deadline of 8 s.
- **Seen:** The sender is told `Delivered` for the job and then for the stop. The gateway gets `stop` at 22 ms, and `drive` at 174 to 1,078 ms. Under the same loss a job that is no repeat is `Missed(Superseded)`.
- **Cause:** The stop fences the missing message by its number. The shard learns its id only when it arrives, so nothing holds the first message meanwhile. `answer_by_id` then answers `Delivered` before any look at the fence.
- **Same mistake elsewhere:** By reading, a repeat that is refused as `id_pending`, or expires on its way, leaves the first to run after the stop too.
- **Likely fix:** Let a safety message carry the ids of its sender's unacknowledged messages to that actor. Or let it supersede every waiting message with an id from another run of the same key's name to that actor, which also ends the two cases above.
- **Runs:** 5 of 5 with the rule met within 1 s, and 0 of 2 with 3 s or more. Control: 0 of 2. `--no-repeat`: 0 of 1. 0.8.0: 1 of 1.

Test: `testing/bugs/run.py ledger-7` is expected to fail.
