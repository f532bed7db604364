# wrench-4: retiring an actor left its paired stop on another machine for good

Status: fixed

An outside test found it. It showed in 2 of 2 runs.

**Cause.** Only the holder's resume opened the cell.

**Fix.** An operator's resume ends the stops of a retired actor. A shard asks after those that have retired by themselves in another.

**Cost.** That takes up to about 10 s.

**Test.** `an_operator_ends_the_stop_of_a_retired_actor` and `and_of_one_in_another_shard_that_has_retired_by_itself`, in `turns/growing/holders.rs`.
