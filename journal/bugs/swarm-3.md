# swarm-3: on a calm cluster, a group that a rule has gathered now and then misses

Status: fixed

Found by the simulator's random rules, in 10 of about 1,060 fresh seeds from 9000 on. Seconds after the last fault, a probe sends all the members of an `atomic` or `ordered` rule, with 40 ms. They are `Missed(GroupAborted)` for `votes_missing`. The group is not torn, and its senders are told.

It has not been shown on real processes.

Cause: a member's claim gives the keeper its deadline. Over a link that has been quiet for seconds, the doubt about the claim's age took most of the 40 ms, and the group was formed with what was left. Its votes asked for a clock sample first, but its claims did not. No fault is needed.

Fix: a member's claim waits for a sample as a message does, for a tick at most.

Test: `cases::a_group_is_gathered_in_time_however_long_its_links_have_been_quiet` in `crates/sim/tests/synchronizers`. Of the seeds from 9000 to 9300, five failed just before the fix. After it none did, up to 10060.

Cost: a round trip, rounded up to a millisecond, for a member with a short deadline on a quiet link.
