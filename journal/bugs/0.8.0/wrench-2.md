# wrench-2: an `unpark` that was broken off undid a later `park`

Status: fixed

An outside test found it, in 4 of 4 runs, with a link of 400 ms. `park` succeeded, the late order then arrived, and the set's next resume moved the machine.

**Cause.** `park` gave no order for a machine that was parked already, so the mark that the late order quoted stayed valid.

**Fix.** It has that parking given a new mark, and returns only once it reads another mark than it first saw. The order quotes the old mark, so its repeats change nothing.

**Cost.** A repeated `park` takes a commit, and is in the history.

**Test.** `a_late_unpark_ends_no_parking_that_was_renewed`, in `turns/growing/parking.rs`, and `parking_a_parked_machine_is_recorded`, in `commands/growing.rs`.
