# losses-1: a planned stop lost waiting messages if the host that kept its boot had made only one mark

Status: fixed

Found by an independent test of restores and stops (a model). The shard had changed its leader once more after that host's node ended. See `testing/bugs/losses/only-mark-is-not-used.py`.

Cause: a voter judged whether the winner held its mark's entry, and could tell only within one term. A mark that was known to be committed reached the disk only with the next one.

Fix: marks travel with their entries' positions, and the winner uses those that its log holds or descends from. A run writes its first committed mark at once.

What failed on the way: writing it when it became committed, since another path had often noted that first, in memory alone.

Test: `restarts::a_host_s_only_mark_keeps_the_time_through_a_later_change_of_leader`.

Cost: one more small write for each shard at each start.
