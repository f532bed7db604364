# record-1: `stops`, `history` and `subscribe --no-follow` leave out a zone that `apply` has added, and exit with 0

Status: fixed

An outside test (a model) found it in 0.8.0. A client with the file from before an `apply` was cut off for 1.2 s. `stops`, `history` and `subscribe --no-follow` left the added zone out, and exited with 0, in 5 of 5 runs.

**Cause and fix.** Those of [clients-12](clients-12.md).

**Test.** `testing/bugs/run.py record-1`.
