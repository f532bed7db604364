# oracle-6: an interlock that came back into the file held a machine, and nothing listed it

Status: fixed

The [oracle of stops](../../oracle-of-stops.md) found it, with seed 13298 of `RULES=1234`. A button's stop was paired by `@sender`. An edit removed that interlock, an operator ended the stop's row, and another edit put the rule back. It was still closed in the button's name. `stops` and `actors` listed nothing, and the machine took no move.

**Cause.** A closed interlock was listed only while it was out of the file. Any other was taken to have a row.

**Fix.** `stops` also lists each place in a stop's interlock that no row stands for. An operator's resume opens such a place once its holder is gone.

**Cost.** Where rules pair stops, `stops` looks at all of a shard's cells, off the node's own thread.

**Test.** `an_interlock_that_comes_back_closed_is_listed` in `turns/oracle/stories.rs`, and that seed.
