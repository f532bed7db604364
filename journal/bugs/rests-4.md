# rests-4: a timer whose key was never closed is ended, if tens of thousands of others open while it waits

Status: fixed

Found by a reading of the fix of [limits-3](limits-3.md) (a model), and shown in the simulator only. 400 timers waited past their slack in an outage of their shard, while 36,000 other keys of their shared interlock were closed and opened. Three were `Missed(Constraint)`, for lack of proof that the rule had not held them. With 100 other keys, none was. That errs on the safe side, and is reported.

Cause: a keeper logs the latest 16 openings in each of 4,096 bins, and cannot answer for a time that a bin has forgotten.

At first no further fix was tried. limits-3 says what was weighed.

Test: `owners::an_owner_ends_no_timer_whose_key_was_never_closed_however_many_others_open` in `crates/tidegate/tests/turns`.

Fix: a keeper dates each opening by its key, for ten minutes and whatever their number. See [the rule of restarts](../restart-after-stop.md).
