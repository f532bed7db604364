# admitted-19: two healthy nodes of three deliver no stop

Status: limit, in a zone of three nodes

Found by an outside test of what the manual admitted (a model). Node C is down or cut off for 3 s. Node B dies, and C is back. Every stop is `Unconfirmed` until B returns or an operator gives it up. Nothing is lost, and trips still brake.

Cause: after a second A and B vote C out, and go on as a pair. Only the pair can seat C again.

## Why no fix keeps the other promises

Two things could be wanted of three nodes:

1. C is cut off, B dies, and C is back. A and C serve. That is this bug.
2. C is cut off or dead, and A restarts. A and B serve. The manual promises that, and it is why C is voted out.

No protocol has both if one disk may go back unnoticed, as when a virtual machine is rolled back. Take this run. C is cut off, and A's disk is copied. Then B is cut off instead. A and C cannot tell that from 1, so they serve, and a stop is delivered. Now C is cut off again, A restarts on the copy, and B is back. Neither A nor B can tell that from 2 with a slow restart, so they serve, and the stop is lost. Only cuts, one restart and one bad disk were used, which the guarantees allow.

So one of the two must wait. In the run's first half no node restarts, so it covers a C that was only cut off, and one that restarted all the more.

That was then tried: a pair's survivor gave its silent partner's seat to the member that was out, by itself. The test of this bug passed, and so did that of case 2. The run above lost its stop at the first seed, and is now the third test in that file. None of these was built:

| Option | What it gives, and costs |
|---|---|
| Vote nobody out unless a spare wants the seat | Mends 1, but only if C never restarted. While any node of three is dead, each restart of another halts the shard until the dead one is back. That is the same bug, in a far commoner case. |
| Only the pair's leader may go on with C | Mends 1 if the follower dies, and breaks 2 if the leader crashes. |
| Trust a disk whose token outside the data directory matches | Gives both, but the run above then loses a delivered stop when a whole volume is rolled back. A halt is the lesser harm. |
| B's goodbye at SIGTERM frees A | Safe, since B's next run is trusted with nothing. It mends only an operator's stop of B while C is away, and not this case. |

Tokens that are [renewed while a node runs](../../continuity.md#tokens-while-a-node-runs) narrow the third row's loss to a rollback of the whole machine. That is still one bad disk. And B would have to wait for a dead C whenever A came back empty.

A second reading found no gap in this proof. A fourth node in the zone does end it: the spare takes C's seat about a second after C has gone. On real processes of 0.7.0, three nodes failed the stop in 3 of 3 runs, and four delivered it in 3 of 3. So `check` notes each zone that has just three, and the manual's limits say why.

Tests: `pairs` in `crates/sim/tests/contract`. The first has three nodes wait and four serve, and the second holds case 2.
