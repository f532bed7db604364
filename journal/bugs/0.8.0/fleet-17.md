# fleet-17: one node's edit becomes the agreed layout when a node with no files restarts, and every shard halts

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang. It also changes the layout against the operator's will.
- **Takes:** Three nodes, of which one starts from seeds. Another restarts with an edit of its sets, and serves nothing. The seeded node then restarts, for any reason. The third never stops.
- **Seen:** 0 of 3 shards serve, and stops are `unconfirmed`. The two nodes agree on the edit as version 2. In a run by hand, that took a machine that was not parked out of its set. Putting the one file back did not undo it.
- **Cause (read, and the control agrees):** A seeded node takes any version with a higher number, agreed or not (`crates/tidegate/src/commands/joining.rs:70`), and then votes for it as its own edit. That is meant for a full stop. But a node with edited actors offers its edit for good, even while others are known to serve without it. With edited rules it stops after 2 s, and that held.
- **Same mistake elsewhere:** fleet-15 and fleet-16.
- **Likely fix:** Take an edit from a seed only if no seed serves the agreed version.
- **Runs:** 3 of 3. The control passed 3 of 3.

Test: `testing/bugs/run.py fleet-17` is expected to fail.
