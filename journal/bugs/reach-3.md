# reach-3: a stop from the command line was half a second late while a node was dead

Status: fixed

It was a lead, which a test then showed. Cause: connecting waits 500 ms for each further node, and the deadline runs from then.

Fix: for one safety message, `send` waits only 20 ms more once it has two replicas of each shard that the message may go to. Other sends still wait, since they need the leader, or the time to find a way round it.

Test: `a_stop_from_the_command_line_does_not_wait_for_a_dead_node` in `crates/tidegate/tests/commands/reaching.rs`.

Cost: none.
