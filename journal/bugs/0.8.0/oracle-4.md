# oracle-4: a new machine inherited an actor's alarm in place of that actor's paired stop

Status: fixed

The [oracle of stops](../../oracle-of-stops.md) found it, with seed 2306 of `RULES=123`. Stops were paired by `@sender`. A set was under one actor's alarm and under that actor's own stop, and `apply` added a machine. The machine got only the alarm's row, which any resume ends.

**Cause.** A shard passes on one stop for each holder, and `holder_of` gave both the same name.

**Fix.** The name says whether the stop is an alarm's, as a row's id already did. That costs one more entry in the list.

**Test.** `oracle::the_seeds_that_once_failed_pass`.
