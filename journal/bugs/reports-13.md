# reports-13: `history --follow` panicked once its standard error had no reader

Status: fixed

**Found by** an independent test of what the code assumes of Linux (a model).

**How it showed.** It exited with 101 at the next outage, and later stops were not in the file.

**Cause.** `eprintln!` panics on a broken pipe.

**Fix.** Remarks go through one function that ignores a failure to write.

**Test.** `crates/tidegate/tests/commands/outlasting.rs`: `a_follower_outlasts_an_outage_that_it_cannot_tell_of`.

**Cost.** None.
