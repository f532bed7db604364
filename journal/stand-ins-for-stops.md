# What stands in for a stop that is unknown

A default stop or a hold stands in for a stop that was lost, or that a machine was not there for. Each barred less than that stop would have: [recheck-1](bugs/0.6.0/recheck-1.md), [plugs-4](bugs/0.6.0/plugs-4.md) and [steps-2](bugs/0.6.0/steps-2.md). Only the chosen options were built.

## Who is held after a restore

| Option | Verdict |
|---|---|
| Every machine | One whose stops are all trips has lost nothing, and its heartbeats would be refused. |
| Each that takes a stop or a closing with no trip | Chosen. |
| The same, until each stop has had its own resume | Nothing pairs a stop that has no rule with its resume. The machine's [main resume](bugs/0.6.0/latches-1.md) is already the word that the yard has been checked. |

Safety commands used to pass a hold, since one may be a brake. But one may as well be a move, and "go safe" brakes too. An open trip already treats them so.

## Which key a default stop closes

| Option | Verdict |
|---|---|
| The trip carries the stop's fields | A trip would grow by up to 8 KiB, and a crashed gateway or a restore still has none. |
| Every key, each until its own `until` | That is how an unreadable key is treated. Keys that nobody ever stopped, such as each planner under `"@sender"`, would stay closed for good. |
| Every key, until any `until` | Chosen. A crashed gateway still costs one resume. A resume for another key than the lost stop's also ends it, since nobody knows that key. |

## Whether a set with no warden is stopped

| Option | Verdict |
|---|---|
| Every new member starts stopped, as in a changing set | A new shard cannot tell an edit from a first start, so every program with a fixed set would need a resume at its first start. |
| The old shards see the edit, and tell the new member | It would drive until they have started. |
| The new member asks, and waits | Chosen. At a first start it asks only the set's lowest shard, which also answers unasked as it starts. Asking all would let one missing node hold every machine. |

The first note on steps-2 took a trip to be enough. That was wrong for a fixed set.
