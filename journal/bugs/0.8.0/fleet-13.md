# fleet-13: another button's resume released a new machine's brake before it had its set's stop

Status: fixed

An outside test found it. A shard of the set was cut off before the machine's birth. It showed in 4 of 4 runs.

**Cause.** Only ordinary turns waited for the answers of the set's shards.

**Fix.** Resumes wait too, from whichever source.

**Cost.** Such a resume is missed if the answers take longer than its deadline.

**Test.** `a_new_member_takes_no_resume_while_it_may_lack_a_stop`, in `turns/buttons/rows.rs`.
