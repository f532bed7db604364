# cleat-3: another button's resume kept a late stop from tripping, and with no quorum the machine ran on

Status: fixed

It was a lead from reading, which an outside test (a model) showed in 48287d8d on real processes, in 2 of 2 runs. A button's link was down as it stopped. Another button resumed, two nodes died, and the link came back. The gateway got no trip, and went safe only after 10 s.

**Cause.** A replica left a late stop to its leader if any resume had come since, or the machine had braked since. It did so with no leader too.

**Fix.** It does so only while it is in step with a leader.

A replica takes up to a second to notice that it is not. The find's script then had its trip after 1.0 s, and passed, as did its control.

**Cost.** A lone replica may trip for a stop that a resume has ended. The machine then gets a default stop, and needs another resume.

**Test.** `carried_stops::a_lone_replica_trips_for_a_late_stop_though_another_button_has_resumed_since`, which failed before.
