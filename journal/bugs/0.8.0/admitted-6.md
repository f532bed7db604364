# admitted-6: the only way to end a revoked button's stop ended every other button's too

Status: fixed

An outside test found it. The manual's steps let the machine drive in 4 of 4 runs.

**Cause.** Nothing could end one holder's stop. `forget` ends a whole rule.

**Fix.** An operator's resume that was decided after the revocation ends that key's rows, at actors and in sets, and opens its places. `key revoke` says how many stand. The steps have left the manual.

**Cost.** None beyond that of [the table of stops](../../stop-tables.md).

**Test.** `an_operator_ends_the_stop_of_a_revoked_key_and_no_other` and `but_not_with_a_resume_from_before_the_revocation`, in `turns/growing/holders.rs`.
