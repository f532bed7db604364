# dock-3: after `--accept-loss` of a whole zone, the `go-on-without` that `status` prints never ends

Status: fixed

Found before the release of 0.9.0 by an outside test (a model).

- **Kind:** wrong advice, and a zone that stays down. It is the plainest use of the flag: one of two zones is lost.
- **Takes:** Three of six nodes die. They are retired, and three new ones are appended to that zone and started. Retiring the zone into the other ends the same way.
- **Seen:** `status` says "or run `go-on-without n3 n4 n5 --accept-loss`". That says the shards "would start empty, if...", waits out its timeout, and says to run it again. By failures.md, the way out is to take the three back and start them empty, which applying.md does not say, and which led to [dock-1](dock-1.md).
- **Cause:** `status` gives the advice for a new shard on retired nodes to one that has run. Nobody can take that order.
- **Runs:** 2 of 2, and 2 of 2 with the zone retired. Control: 0 of 1.

Fix: for a shard with no replica whose three nodes are retired, `status` says to take them back and start them empty, and so does applying.md. It no longer prints the command.

Cost: for a shard that has never run, the operator must look the command up in failures.md. Given for one that has run, it still waits out its timeout.

Test: `testing/bugs/run.py dock-3`. The script now follows whichever advice `status` gives, to the end.
