# oracle-7: a machine that was being added missed its fixed set's stop, if that was no trip

Status: fixed

The [oracle](../../oracle-of-stops.md) found it in 0.9.0's development, with seed 18435 of `RULES=1234`. It was not tried on 0.8.0.

`apply` added cart 4, which had no trip, to the fixed set `quay`. Before the cart was born, a stop of the quay was delivered to the other members. Afterwards `stops` had no row of that stop for cart 4. Only its own hold kept it still.

**Cause.** A new member got only the rows that had a holder, were paired, or stood beside a trip.

**Fix.** It gets every row of its set. The three conditions are gone.

**Cost.** `stops` has more lines for a new member. They end with the same resumes as the other members'.

**Test.** `oracle::stories::a_cart_that_is_being_added_gets_its_sets_stop_that_is_no_trip`. The oracle also draws stops during an addition.
