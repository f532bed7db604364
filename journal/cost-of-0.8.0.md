# What 0.8.0's fixes and features cost a message

CI's budget for `peak` failed: 43,005 instructions a message, where it allowed 42,700. Both trees were then counted by `bench/cost.py`, in plain release builds, on one machine.

| for each message | 37a9d457 | 401c05c5 | |
|---|---|---|---|
| `peak`, instructions | 40,718 | 43,122 | +5.9% |
| `peak`, allocations | 12.6 | 12.9 | |
| `stop`, instructions | 219,995 | 231,737 | +5.3% |
| `stop`, allocations | 91.5 | 91.2 | |

Single changes were not counted, apart from these. Ids, topics, relays and resting together had 41,471 in `peak`, on an earlier trial. Deputies add 117 to `peak`, and nothing to `stop`.

## Where it went

The guess was that one new function had it, and could be made cheap. None does. The largest differences by function are only inlining that has moved: `Node::advance` lost 973, and `Shard::work` and `flush` appeared with 1,111. So the 400 dearest functions were summed by module, which that moves less:

| part | 0.7.0 | more now |
|---|---|---|
| decoding, with `net`, into which much of it had been inlined | 8,213 | 309 |
| `shard` and `node` | 3,189 | 633 |
| `leader` | 11,883 | 478 |
| tables and their journals | 1,088 | 258 |
| streams | 5,071 | 220 |
| a turn's effects | 119 | 131 |
| encoding | 3,438 | 114 |
| rules | 10 | 103 |

Each step, entry and commit now looks at a few more things: holds, holders, cuts, ids and records. Nearly all are empty nearly always.

## The choice

| option | |
|---|---|
| Trim 1% here and there, to fit the old budget | Inlining alone moves single functions by more than that, so such a gain would not last. Not tried. |
| Let a step run only the parts that have work | The right cure, and it would pay back more than this. It is a redesign of the step, and is still to do. |
| Raise the budget, and say so | Taken for `peak`. It now stands 2% over the count, and no longer 5%, so that the next growth is seen sooner. `stop` still fits its own, by 1%. |
