# brakes-3: a stop that `stops = [...]` declares had no holders, and no list showed it

Status: fixed

An outside test found it. With two buttons pressed, `stops` said that no stop stood, and the first resume let commands through, in 6 of 6 runs.

**Cause.** Only a trip's two kinds, or else `stop` and `resume`, counted as a pair.

**Fix.** `Rules::resumes_of` gives every stop its resumes, and every stop has a row in [the table of stops](../../stop-tables.md).

**Cost.** With two kinds of stop standing, the first kind's resume moves nothing, and must be sent again after the other's.

**Test.** The tests in `turns/buttons/declared.rs`.
