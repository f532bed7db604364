# wrench-7: while a new zone has yet to start, a second `apply` makes every stop of a shared set fail

Status: fixed

An outside test (a model) found it in 0.8.0. A zone was being added, and had yet to start. A second `apply` added an unrelated machine, and every stop of a set that the zones share was then `unconfirmed`, in 3 of 3 runs.

**Cause.** The second addition counted the first as finished.

**Fix.** `apply` refuses a change of actors or sets while another is unfinished, unless it retires a zone.

**Test.** `testing/bugs/run.py wrench-7`.
