# overload-6: taking over a backlog stalled the successor

Status: fixed

An independent test of overload (a model) found it, with `testing/bugs/overload/takeover-with-backlog.py`. Stops failed on shards that the dead node had never led.

One message from a sender with a share in the backlog put its party's whole backlog on the schedule, in one step. Now the leader first reads, in slices, which messages each sender has for each actor (`backlog/channels.rs`), and a new message brings on only those that it must follow. If they are over 256, an ordinary message is refused. A stop never waits: if they are too many or not yet read, it fences them off.

The tests are `slices::a_stop_for_another_actor_does_not_bring_on_its_senders_whole_backlog` and `slices::a_stop_supersedes_a_backlog_that_a_new_leader_has_yet_to_take_on`.

It costs those refusals, and in the first moments of such a takeover a stop supersedes its sender's messages that might have run first.

A new leader also pushed all its shard's unsettled sends in one step. It now pushes 2,048 a step, the shortest backlog first, and sends to a shard wait until that shard's are all pushed. The test is `slices::a_new_leader_takes_on_its_unsettled_sends_in_slices`.

That first fix still pushed in one step all sends to one client, and all to a shard that was also sent a safety message (`testing/bugs/timers/takeover-with-sends-to-one-client.py`). Now sends to clients go in slices too, and a withdrawal is noted for a command that is still to be pushed. A safety message is pushed ahead. Its true predecessors are not known yet, so it names the last earlier message of each ordinary stream, and its receiver fences off those of its sender and target. The tests are `step_work::a_new_leader_takes_on_its_commands_to_one_gateway` and `step_work::an_actors_stop_does_not_bring_on_its_shards_sends_and_nothing_earlier_follows_it`.

It costs ordinary commands to that gateway a wait of one step for each 2,048 that are unsettled.

The fences of a stop that passes an unread backlog were not counted in its client's quota. They now are.
