# zones-2: a resume alarm that every handler rejected ended the set's stop

Status: fixed

Found by an independent test of zone stops (a model). The members stayed stopped, and a joiner drove in. Script: `testing/bugs/zones/rejected-alarm-resume-clears-set.py`.

Cause: the warden was told when the alarm was raised.

Fix: as for brakes-4, it is told with the alarm's turn, and with the time of its raising.

Test: `stopped_sets::a_resume_alarm_counts_with_its_turn` in `crates/tidegate/tests/turns`.

Cost: none beyond that of brakes-4.
