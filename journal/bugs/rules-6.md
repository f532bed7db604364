# rules-6: a group of 4,096, the documented limit, is never delivered and makes other shards' stops fail

Status: fixed

Found by an independent test of the rules (a model). Lines of code below are those of 27bd9fb.

- Kind: hang of the nodes' own threads, for the group's whole window.
- Takes: plain use. One atomic group of 4,096 empty turns on three idle nodes, with 10 s to go.
- Seen: 4 of 4: `Unconfirmed` or `Missed(VotesMissing)` after 10 s (once also with 20 s), and about 110 of 185 stops to a crane in another shard were not delivered in time. 2,000 members take 1.6 s and cost 5 of 59 stops. Control (1,000): 0.2 s.
- Cause: `leader/group/participant/mod.rs:377` reviews the whole group once for each stirred actor, and a review goes through all members (`outlook`, `first_room` and `Calendar::first` fill the profile). `join` (`:258`) is quadratic too. Leaders are deposed meanwhile.

Now the participant takes all stirred actors together and reviews each of their groups once. Joining, running, committing and leaving touch only the member in question. The simulator counted 84 million units of work in one step for a group of 4,096 in one shard, and now counts about 100,000. The script's group was delivered in 0.21 s.

A review still goes through all of a group's members in its shard, and a verdict ends them all in one step. The limit of 4,096 bounds both.

The test is `step_work::the_largest_group_is_delivered`. The script is `testing/bugs/rules/largest-group-stalls-nodes.py`.
