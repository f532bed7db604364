# limits-9: one turn that publishes 100 MB deposes dozens of leaders

Status: fixed

**Found by** an outside test of 0.8.0 (a model).

**How it showed.** One turn published 100 records of 1 MB on three idle nodes, which gave 39, 58 and 91 takeovers. 30 MB gave 5.

**Cause.** A turn counts whole, so each replica decodes it and copies its records in one step. For 30 MB that took both followers 75 ms, and the leader 26 ms to encode. Each new leader ran the turn again. Nothing limited a turn's size.

**Fix.** A turn fails, with the reason, if its records take over 4 MiB, or all that it logs over 32 MiB. The second covers messages, timers and spawns, which had the same fault. A payload that goes to four or more in a row is logged once, where that took 256. Many small records are [posted in slices](../backlogs-5.md), and a large one is copied once less.

**Cost.** A program that did more in one turn must spread it over several. Near the limits a step still takes milliseconds.

**Test.** `largest::a_turn_that_publishes_or_sends_too_much_fails_and_one_at_the_limit_counts` in `crates/sim/tests/contract`, and `testing/bugs/run.py limits-9`.
