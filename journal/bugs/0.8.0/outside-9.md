# outside-9: after its host loses power, the example's reader is locked out for two hours, and says nothing

Status: fixed

An outside test (a model) found it in 0.8.0. After its host lost power, the example's next reader waited in silence for an advisory lock, which PostgreSQL would have kept for two hours, in 3 of 3 runs.

**Cause.** The lock belonged to a session that nobody ended.

**Fix.** The reader takes no lock. One statement stores the records and moves the cursor, if that is still the one that it read. Otherwise it reads the cursor again. The connections of reader and feed fail after about 30 s of silence.

**Test.** `testing/bugs/run.py outside-9`.
