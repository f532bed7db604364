# oracle-3: a new machine ran while its set was under a stop that is no trip

Status: fixed

The [oracle of stops](../../oracle-of-stops.md) found it, with seed 419 of `RULES=123`. A key that cannot resume sent `halt` to a fixed set while `apply` was adding a machine to it. Every member had `Delivered`. The set then got its trip's `resume`, and no `go`. The old members stayed halted, and the new one moved.

**Cause.** A new member inherited only the stops that have holders. A default stop and a hold stood for the others, and the trip's resume ends both.

**Fix.** Members with a trip also pass on their stops that are no trips. The new member gets no turn for such a stop, so its row bars commands once any resume has run. A first fix with only the row still let ordinary commands pass.

**Cost.** Such a machine also needs that stop's own resume, or `release machines`.

**Test.** `oracle::the_seeds_that_once_failed_pass`.
