# rules-18: a shortened watchdog kept its old limit for a machine that was already silent

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** After `within` went from an hour to a second, no alarm came until the next heartbeat.

**Cause.** A cell says when it is next due, and an edit did not work that out again.

**Fix.** The revision moves a demand's cell forward to its first trigger plus the new limit.

**Test.** `crates/tidegate/tests/api/rule_edits.rs`: `a_shortened_watchdog_holds_for_a_silence_that_has_begun`.

**Cost.** One logged change for each such cell, at the edit.
