# rules-5: an interlock that was paired by a field locked for good at the 411th stop of a day

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** With a fresh UUID for each stop, and every stop resumed, `drive` was held for good after pair 411.

**Cause.** Former holders are kept for a day, in case an earlier turn is logged late, and counted against the 24 KiB of room. The next stop then closed under `""`, which its own resume did not open.

**Fix.** Only present holders count. Former ones are dropped to make room, oldest first, which can only leave the interlock closed.

**Test.** `crates/tidegate/tests/api/rule_keys.rs`: `an_interlock_never_fills_with_those_who_have_opened_it`.

**Cost.** Once the room is full, each new holder takes one more pass over the names. With about 400 stops open at once, a further one still closes under `""`, and only `forget` ends that.
