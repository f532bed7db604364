# Comparing replicas

An entry leaves out a message that it also decides, and a follower holds a stand-in until the decision. A floor between the two dropped the stand-in but not the leader's message. The replicas' streams then had different numbers, and the next leader ran a delivered message again. It took a broken client, and no test could have seen it, since nothing compared states. The stand-in now counts as waiting.

| option | verdict |
|---|---|
| Compare snapshots' bytes | Hash maps are in the order of their history, which differs after an undo. |
| A running hash, kept by each table | Costs the real node something on every change, and misses a table that forgets to. |
| A hash method for each table | A new table or field can be left out. |
| A `Serializer` that hashes, and adds up a map's rows | Chosen. What a snapshot holds is covered, with no list. |

Samples are matched by the entry's index and a hash of its bytes, not by term, since terms repeat after a restore. A state of 512 values is sampled after every entry, and a larger one at a power of two in proportion, so the cost for each entry is about constant. A difference that comes and goes between two samples is missed.

Three numbers may differ, because only their order matters and they are never undone. They are named in `state/digest.rs`. The tests that existed found no other difference.
