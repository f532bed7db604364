# waiters-6: one very slow stop handler still gets its neighbours' stops refused

Status: open

Found by an outside test of the fixes for load (a model), on real processes. One crane's stop had been taking 14 to 17 ms. Up to all 63 other stops of a zone stop of 20 ms were refused.

Cause: that crane is booked first, with its own true time, which the fix of [strain-4](strain-4.md) left. A stop that is over its budget should be booked after the others.

No fix was tried.

Test, expected to fail: `nor_does_one_that_takes_most_of_the_deadline_cost_its_neighbours` in `crates/tidegate/tests/turns/slow_stops.rs`.
