# brakes-10: one key's resume of the yard started a carrier that it had stopped in the quay

Status: fixed

An outside test found it. The carrier crossed while both zones were stopped. It drove in 3 of 3 runs.

**Cause.** A leave took the set off the stop, and a stop with no set ended with its holder's resume of any set.

**Fix.** A row of [the table of stops](../../stop-tables.md) keeps its scope.

**Cost.** A set's resume no longer ends a paired stop of one machine, or of a set that the machine has left.

**Test.** `the_resume_of_a_set_ends_no_stop_of_a_set_that_was_left_nor_of_the_machine_alone`, in `turns/buttons/rows.rs`.
