# latch-7: after the upgrade from 0.8.0, a watchdog's stop needs an operator's resume

Status: fixed

An outside test (a model) found it before the release of 0.9.0. A stop from a key that cannot resume stood during the upgrade. A button's resume was `Delivered`, and the machine did not drive, in 3 of 3 runs.

**Cause.** The upgrade took every key for one that can resume. 0.8.0 stored only a key's name, and a grant is only in the key's own file. So a watchdog and a button that has never resumed leave the same data.

**Fix.** Such a stop is from an *unmet* key. When that key next connects, the leader logs what it may send, and anyone's resume then ends a watchdog's stop. Until then the stop locks others out, since the other guess would let one button end another's stop. `stops` says so, and an operator's resume ends it.

**Cost.** While a key is unmet, each tick looks at the node's clients.

**Test.** `testing/bugs/run.py latch-7`. Its watchdog now connects once after the upgrade. In the script's first form it never did, and no program could tell that case from a button's.
