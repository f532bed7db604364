# limits-1: with no shortage, control messages to actors with large states were refused, while large bulk passed

Status: fixed

An outside test (a model) found it in 0.8.0. With states of 128 kB and 1,800 messages a second on a node, 4% to 25% of control was refused as `overloaded`, and 22% to 71% of the large bulk was delivered. No tick was short, and a node's workers took at most 42% of a core.

There were two causes.

- A save was planned with the highest estimate of about 8 s, and one slow save could double that estimate. The highest of thousands grows with their number: a save took 2.0 µs a KiB on average, and was planned at 12. Jobs also looked too long for the I/O thread.
- A refusal shut out lower priorities on its own worker alone, and large bulk has another.

A plan must hold for the sum of the saves up to a deadline. So the estimate is now the mean over about 16 ms of saving, and turns are planned with the recent highest of that mean. For saves of milliseconds, as in [overload-8](../overload-8.md), that is much as before. For small ones it is the mean. A refusal now bars lower priorities on the whole node, and lateness presses on them too. [One plan](../../one-plan.md) has the options and figures.

Cost: one actor that is flooded with control now keeps normal messages and bulk from all actors of its node.

Tests: `saves::a_few_slow_saves_among_many_get_nothing_refused`, `schedule::a_refusal_bars_lower_priorities_from_every_worker_of_its_node_and_of_no_other`, and `testing/bugs/run.py limits-1`.
