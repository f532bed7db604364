# swarm-3: on a calm cluster, a group that a rule has gathered now and then misses

Status: open

Found by the simulator's random rules, in 10 of about 1,060 fresh seeds from 9000 on. Seconds after the last fault, a probe sends all the members of an `atomic` or `ordered` rule, with 40 ms. They are `Missed(GroupAborted)` for `votes_missing`. The group is not torn, and its senders are told.

It has not been traced, nor shown on real processes. A guess is that the shards' links are cold after the restarts, so that each first word waits for a clock sample.

Test, expected to fail: `testing/bugs/drills/rules.py 9000 9300`.
