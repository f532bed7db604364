# Adding machines to a running cluster

The hard part is a sender that has missed the change. Its stop reaches the members that it knows, all of them confirm, and the new machine runs on.

## Options

| Option | Why or why not |
|---|---|
| Four versions, each awaited by every shard, with outcomes held meanwhile (built once before) | 5,700 lines, and one zone that is down blocks every change. |
| One version | A stop fails while a new shard has yet to start. |
| New actors exist at once, and only ordinary turns wait | A safety turn could move the machine. |
| A client takes new actors from its file | A file that was never applied would lock it out. |
| **Two versions and a fence (built)** | The first starts the new shards. Under the second, each old shard logs a fence that its nodes announce ahead of every receipt. A sender that is short of a fence calls its broadcast unconfirmed. A new actor exists only once all shards of its sets have the fence, and is born stopped. |

The fence waits 1.5 s, so that senders which can be reached have the layout first and fail no stop. In a cluster that has never grown it costs one comparison with zero for each report.

A shard that is being built asks fewer nodes at its first start, since the nodes have agreed that it is new. It has no living actor until the second version.

## Word that needs no commit

The first fence left [two wrong answers](bugs/additions-1.md). One rule ends both: no word that a broadcast has succeeded reaches its sender without the fence, and a new actor waits until that is so.

`braked` is the hard one, since one node may say it with no quorum. A node that is alone cannot tell whether the others are dead or have added a machine. So either it must not speak, or the addition must wait for something on its side of the cut.

| Option | Why or why not |
|---|---|
| A node says `braked` only under a lease from its shard, or from half of the nodes | A lone replica, and the deputies of the larger of two zones, could no longer say it. That weakens a promise in every cluster, also in one that never grows. |
| An addition waits for every node that could pass on a trip | One dead node, or a dead zone of deputies, blocks it. |
| An addition waits for one old member's gateways | "All have braked" needs their word, so they can carry the fence. But it waits for ever where all gateways have crashed, as after Ctrl-C in a trial. |
| **It waits for either (built)** | It waits only while a node and the gateways of every member are all silent, which is just what such an island looks like. |

A gateway announces its fence as nodes do. A node does not take that fence over, since any gateway's key could then make every stop `Unconfirmed`. It only passes on no `braked` from a gateway whose fence it lacks. A cluster that has never grown sends no further byte.

An actor's outbox now marks the letters of a broadcast, in the byte that says which outcomes it wants. Doubting every message instead would have failed each one with a far deadline that was under way during an addition.

## Wrong guesses

The swarm found the first two.

- A node that starts from its file alone may declare the added actors. It did so unlogged: a cart ran unstopped (seed 1), and replicas differed (seed 11). Only the log brings an added actor to life now.
- Readers need not wait for the layout. `inspect` with an old file did not know the new actor.
- An edit at a full stop can count as an addition. Programs of 0.7.0 would then have had to follow it.

## Evidence

- The swarm (`GROWING_SEEDS=1000..1990`, test `growing::swarm` of `turns`) passed 990 fresh seeds of random additions under random faults. It parks nothing, and no bug was planted to test its checks.
- [One run on real processes](../docs/performance.md#adding-machines) failed no stop. In it, two clients warned once of a refused session while the new zone started. The cause was not traced.
- Python and C follow additions through the Rust client, and have no test of their own for that.

## Parking

| Option for a resume to a parked machine | Why or why not |
|---|---|
| Refuse it | Each resume of its set would fail, and it would stay under the set's stop, as would every joiner. |
| Let it count, and bar only the commands | The actor would take jobs and lanes that it cannot drive. |
| **Let it count, bar the commands, and owe the default stop again (built)** | It costs nothing in a shard that has never held a machine. |

The mark is in the shard's log and not in the layout, so parking needs no other zone. The price is that a restore goes back to the backup's marks.

[Moves and retirements](live-moves.md) build on the fence and on parking.
