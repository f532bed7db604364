# losses-8: after a restore from node-by-node copies, a group shuts its sender off from a member for up to a day

Status: open

Found by an independent test of backups and losses (a model). Lines of code below are those of 27bd9fb.

- Promised: "Such a cluster runs"; "A waiting group holds no actor". Kind: hang. `status` is healthy.
- Takes: the sender's shard is the older one, and has sent to one member's shard between the copies. Its first group has an hour to run.
- Saw: the sender is told `Refused(Restored)` at once, but the other member waits on, with 59 minutes left. Each later message to that member is `Refused(DeadlineTooShort)`, 5 of 5 over 8 s. With `decided`, new groups that meet no used number wait alike, with no word to the sender. Control, nothing sent between the copies: all are delivered.
- Cause: only the sender learns that a member was displaced (stream/outbound/news.rs:55), and it tells no decider. With `decided`, the new group has the id of an old one (see 5), whose `Commit` the decider keeps until its deadline and repeats (leader/group/coordinator/voting.rs:24). A member with no turn ignores that (leader/group/participant/following.rs:148).

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/losses/restored-group-blocks-sender.py`, `testing/bugs/losses/restored-group-blocks-sender.py decided`.
