# hands-7: while one node lags behind `apply`, a new gateway is told that its endpoint does not exist

Status: fixed

An outside test (a model) found it in 0.8.0. One node of three had missed an `apply`. The new machine's gateway, with the earlier file, was told that its endpoint does not exist, in 9 of 18 starts.

**Cause.** A client asked only whether the last node that had told of a newer layout still had one. With the lagging node's version it took itself to be up to date. `watch` then looked the name up once.

**Fix.** Any node that the client hears counts. `watch`, `inspect` and `--actor` call a name unknown only once every node has been reached and none has a newer layout, or after 2 s for a silent node.

**Cost.** While a node is down, a mistyped name takes 2 s to fail.

**Test.** `testing/bugs/run.py hands-7`.
