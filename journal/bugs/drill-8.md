# drill-8: reports are late and accepted work misses without processor time

Status: fixed

Found by the project's own drills. With 10% loss, and one core for the drill and two busy loops, two runs of 27bd9fb had 114 and 0 late reports, and 109 and 37 accepted misses.

The cause of the misses: a node that kept queueing for a core went on accepting messages with about 25 ms left, and then lost about that long before their turns. It waitlisted only those with under 20 ms left, however late its ticks were, and ignored the work ahead of them.

The fix: `Load::slip` is three times the worst recent lateness of a tick or a brief job. A message whose turn would not bear that, behind the work due before it, is waitlisted. It still runs if it can, and is otherwise refused. Stops and members of groups are not affected.

Two earlier forms fell short in the simulator. One ignored the work ahead, and the next a worker's wait for its core.

The script passed three times of three at 36d4b97, with no miss, where two traced runs before had 497 and 70. Under 4% of the actors' messages were on time, and before it was under 8%.

The test `processors::a_node_that_keeps_losing_its_core_accepts_nothing_that_then_misses` had no miss at first, where the old code had 12 to 1,154. Later changes shifted its run, and it has had 6 with one busy loop. That was not traced. Up to 7 of 10,000 miss in 11 of 24 runs, so it now takes three seeds, and is expected to fail. The margin is a forecast, so a stall that is longer than recent ones still makes a miss. Nothing was done for late reports.

Three seeds were too few. 0.7.0 had one miss in all their 12 runs, and a change toward 0.8.0 shifted that away, so the test took the bug for fixed. It now takes twelve seeds, with the same bounds on each run. In those 48 runs 0.7.0 missed 10 messages in 5 runs, and d867783d missed 62 in 10, at most 14 in one. That difference was not traced. The count swings with the seeds: the drill's own count of misses, which a stall excuses, was 100, 46 and 77 for three sets of twelve seeds on one commit, in 18 to 23 runs of 48. With [credit](../floods.md) it was 54 in 21 on the first set.

The cost: for some seconds after stalls, a client sees no `Accepted` for a message with up to 305 ms to spare, groups need not leave room for it, and a payload that is logged in pieces can be refused.

Those misses have since been traced, and that test passes ([keeping the plan](../keeping-the-plan.md#a-node-that-loses-its-core)). The script then passed four times of four. The margin is still a forecast, so a stall that is over five times the recent worst can make a miss.

Tests: that one, and `testing/bugs/run.py drill-8`.

With 20% loss and no load, 12 shards had 63 takeovers in 30 s, and a deposed home rests for up to 16 s. One seed of `where_commits_halt_the_log_is_kept_short_for_stops` so never had all shards at home at once, and never began. At such loss a simulated drill now starts once each shard has one leader. The takeovers were not looked into.
