# brakes-11: where `stop` was no trip, a dynamic set's resume ended the same button's stop of another set

Status: fixed

An outside test found it. It showed in 3 of 3 runs.

**Cause.** A dynamic set's name was noted only for a trip's broadcast.

**Fix.** It is noted for every stop, and for every resume that a rule pairs.

**Cost.** A small change in the log for each member that such a broadcast reaches.

**Test.** `a_stop_that_is_no_trip_keeps_its_set_too`, in `turns/buttons/rows.rs`.
