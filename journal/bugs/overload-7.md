# overload-7: a default stop's gateway was told past the bound

Status: fixed

Found by an independent test of overload (a model). With a queue of 85 ms on the leader's uplink, it was told 93 ms after the turn. See `testing/bugs/overload/default-stop-told-late.py`.

Cause: followers waited 100 ms for a default stop's entry, taking an entry that they had not seen for a turn that had not run.

Fix: they wait 25 ms, half of the time by which a command may be late.

Test: `hand_overs::a_default_stop_s_gateway_is_told_in_time_though_its_leader_s_packets_are_held_up`.

Cost: on a slow cluster default stops cause takeovers sooner.
