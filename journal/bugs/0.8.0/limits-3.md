# limits-3: with many dynamic sets, `apply` of one machine fails stops, and a start never settles

Status: fixed

**Found by** an outside test of 0.8.0 (a model).

**How it showed.** Three nodes had 1,260 machines, and 1,000 sets that any of them may join. `apply` of one machine deposed 18 leaders and failed 10 stops of 100 ms. With 3,000 of each, the first start deposed 63 leaders, and stops kept failing.

**Cause.** Each new leader went through sets times candidates in one step of 100 to 280 ms, and so did each addition. Several scans of all facts were made for each set. All questions went out at once, and each roll was made anew for each call.

**Fix.**

- The rules note where actors' trips change, so a set is read in stretches of like actors. Only first members and actors with a place are looked at singly.
- The facts of a set's stops are found by set.
- A leader goes through its sets in slices, and holds ordinary turns and resumes until it is done. After an addition it holds only the new actors.
- Questions are asked, and all words about sets heard, under the step's budget. Rolls are [amended](../0.6.0/known-38.md).
- A cluster file with over 4,096 such sets is refused.

**Cost.** With hundreds of sets, a new leader's first ordinary turn comes a few steps later. A first start, a restore and an upgrade still look at all sets in one step. `apply` still takes seconds for such a file, on threads that no stop waits for.

**Test.** `largest::a_new_leader_of_the_most_sets_checks_them_in_short_steps` in `crates/sim/tests/contract`, and `testing/bugs/run.py limits-3`.
