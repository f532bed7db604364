# user-7: after a power cut of three seconds, sends are `deadline_too_short`, and `explain` says that they were two days late

Status: fixed

An outside test (a model) found it in 0.8.0. After a power cut of three seconds, sends that had been on their way were `deadline_too_short`. `explain` said that they were two days late, in 3 of 3 runs.

**Cause.** The width of such a message's age, which lost time makes two days, was taken for a round trip.

**Fix.** With a width of over a day, the reason is `time_lost`, and `explain` leaves out the stage whose length is unknown.

**Test.** `testing/bugs/run.py user-7`.
