# wrench-5: the manual's steps for a revoked button's stop did not free a dynamic set

Status: fixed

An outside test found it. It showed in 2 of 2 runs.

**Cause.** `forget` dropped the rule's cells, and the set gave its members the stop again.

**Fix.** The steps are gone. An operator's resume ends that stop, in the set's list too.

**Cost.** None.

**Test.** `an_operator_ends_the_stop_of_a_revoked_key_and_no_other`, in `turns/growing/holders.rs`.
