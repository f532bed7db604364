# dates-11: an actor stands still for seconds after the faults have ended

Status: fixed

Found by the rules' swarm. From seed 9500000, 5 of 1,000 seeds failed `every_rule_holds_for_every_source_of_turns`, and 5 of 1,000 `every_rule_holds_while_running_nodes_take_up_others`. At 139dcc4d, 6 of 2,000 others failed in like ways.

A join has no `joined` turn by the trial's end, or an actor takes no message, or its timers run seconds late and open a demand too late for its alarm to be seen.

**The cause.** In seed 27 of the second test, shard 0 ran no ordinary turn until 3.85 s. Its members had taken the set's resume before their first check, and so entered the set like joiners. A joiner waits a second for the rolls that lack it to run out, and each new leader began that second again. The shard had five leaders in its first 2 s. 0.8.0 does so too, and passed that seed by chance.

Each owner now logs when it enrolled a member, and says how long ago that was. `a_join_ends_though_no_leader_of_its_shard_lasts_for_a_second` shows it, and the seed is back in the swarm.

With that fix and the shorter ticks of 0.9.0, seeds 40 to 1039 of both tests pass. Only seed 27 was traced, so the other failures may have had other causes.
