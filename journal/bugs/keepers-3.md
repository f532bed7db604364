# keepers-3: with no fault, a watchdog was late behind thousands of keys that expired with it

Status: fixed

Found by a reading of the code (a model), and shown in the simulator only. With some 8,000 permits expiring at once, two of three machines drove 25 ms after their watchdogs had lapsed.

Cause: a tick reviews about 512 due cells, in the order of a hash. Only after an outage did a leader go on with the rest before any ordinary turn.

Fix: lapsed demands are reviewed before other cells, and ordinary turns wait while one may be left. Other cells still take their time, so a burst of expiring permits holds up no turn.

Test: `overdue::no_ordinary_turn_passes_a_watchdog_however_many_keys_expire_with_it` in `crates/tidegate/tests/turns`.

Cost: two more passes over the cells' buckets in each tick. Where over 512 demands lapse at once, ordinary turns wait until all their alarms are raised.
