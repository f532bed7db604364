# earlier-4: clients that started from seeds could not connect once the first nodes were retired

Status: fixed

Found by an outside test of earlier releases' bugs (a model). With a shard's three first nodes replaced and retired, buttons and gateways got "no node answered" from healthy seeds, and so did `layout`.

Cause: a client that fetches the layout has a made-up cluster, in which its seeds are nodes 0, 1 and 2. From 0.6.0 on every client follows the agreed layout, and this one did too. It took the real addresses of nodes 0, 1 and 2 for its seeds, before its own download had ended. While those nodes ran, nobody noticed.

So it was not operator-1 come back, though it showed in the same way. That one's simulated test has no seeds.

Fix: such a client follows no layout (`Follower::of_visitor`).

Test: `testing/bugs/reaching/renewed-shard.py`, on real processes in CI.

Cost: none.
