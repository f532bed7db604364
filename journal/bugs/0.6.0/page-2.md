# page-2: "NOT braked" turned into "stopped" when no replica could report it

Status: fixed

Found by an outside test of the pages in a browser (a model).

**How it showed.** A crane with a dead gateway was stopped, and then its shard's three nodes were killed. It was dimmed among the stopped machines.

**Cause.** The page kept the last list of stops, and took the exceptions only from present readings.

**Fix.** A machine is listed as stopped only while a replica says that it has braked. Otherwise it is "unknown whether braked".

**Test.** `crates/cli/tests/pages/quay.test.mjs`, which failed without the fix.

Cost: a machine that did brake is unknown too while its whole shard is down.
