# halts-4: after an edit of a trip's scope, another trip's old resume ended a set's stop

Status: fixed

Found by an outside test of the fixes to holds and sets (a model), in 2 of 2 runs of three sorts. It is [stops-7](stops-7.md) again, by the first fix of [latches-8](latches-8.md).

Cause: the warden inferred an edit from two digests, of the rules file and of who had each resume. A set in a trip's scope changes in the cluster file, and an actor that only loses a trip changes no other resume's takers.

Fix: the warden logs each candidate's trips (`leader/stops/takers.rs`). An edit dates the resumes of each actor that has lost a trip or had none, and that of each trip which is new to the set. The digests are gone.

Test: `edited_sets::trips::an_edit_of_a_set_in_a_trips_scope_does_not_end_a_sets_stop_either` in `crates/tidegate/tests/turns`. The outside script passes with each of its flags.

Cost: a table in each warden, with a row for each shard of the set.
