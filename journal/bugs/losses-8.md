# losses-8: after a restore from node-by-node copies, a group shuts its sender off from a member for up to a day

Status: fixed

Found by an independent test of backups and losses (a model). Lines of code below are those of 27bd9fb.

- Promised: "Such a cluster runs"; "A waiting group holds no actor". Kind: hang. `status` is healthy.
- Takes: the sender's shard is the older one, and has sent to one member's shard between the copies. Its first group has an hour to run.
- Saw: the sender is told `Refused(Restored)` at once, but the other member waits on, with 59 minutes left. Each later message to that member is `Refused(DeadlineTooShort)`, 5 of 5 over 8 s. With `decided`, new groups that meet no used number wait alike, with no word to the sender. Control, nothing sent between the copies: all are delivered.
- Cause: only the sender learns that a member was displaced (stream/outbound/news.rs:55), and it tells no decider. With `decided`, the new group has the id of an old one (see 5), whose `Commit` the decider keeps until its deadline and repeats (leader/group/coordinator/voting.rs:24). A member with no turn ignores that (leader/group/participant/following.rs:148).

The `decided` case went with [losses-5](losses-5.md), which gave new groups new names.

Fix: a decider that lacks a member told the sender once, so that it would repeat it. Now it goes on doing so, from a second later and up to 32 s apart, and also for a group that was accepted. A sender, shard or client, that no longer has all the members under way says so, and the decider aborts the group. A shard says it only once it has committed something, since a deposed leader might merely not know of the group.

The other way round, a restored member can find that its group has counted without it. It is then `Missed(Restored)` at once, where it waited for its deadline.

A first plan had the sender tell the decider when it heard `Refused(Restored)`. That word could be lost, and it missed the sender that had settled the member since the backup.

Tests: `restore::a_group_with_a_member_whose_number_was_taken_does_not_hold_up_its_sender` and the two after it, and `testing/bugs/losses/restored-group-blocks-sender.py`.

Cost: a sender keeps a small entry for each open group. A group that lacks a member costs a packet now and then.
