# user-5: a button could not resume a carrier that had been crossing when it was pressed

Status: fixed

An outside test found it. The operator could not either. It showed in 3 of 3 runs.

**Cause.** A key that names a set follows its members, and a paired stop needs its holder.

**Fix.** A key may send its resume to any actor at which its own stop stands. There it ends no other.

**Cost.** None.

**Test.** `a_key_may_resume_a_leaver_that_it_holds_and_ends_only_its_own_stop_there`, in `turns/buttons/rows.rs`.
