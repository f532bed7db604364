# oracle-7: a machine that is being added misses its fixed set's stop, if that is no trip

Status: open

Found by the [oracle](../../oracle-of-stops.md) in 0.9.0's development. It was not tried on 0.8.0.

```sh
RULES=1234 SEEDS=18435..18436 cargo test -p tidegate --test turns oracle::chosen -- --ignored --nocapture
```

`apply` adds cart 4, which has no trip, to the fixed set `quay`. Before the cart is born, a stop of the quay is delivered to the other members. Afterwards `stops` has no row of that stop for cart 4.

The cart is born stopped, and did not move in this story. But nothing would keep it stopped for the quay once its own hold is released.

The client takes the unborn cart for no member. `passed_on` in `leader/sets/leavers.rs` gives a new member only the rows that have a holder, are paired, or stand beside a trip.

Likely fix: pass on every row of the set that is no trip's. Not tried.

No test pins it, since any change of packets moves it to other seeds.
