# standby-1: a stop can wait for another sender's hung turn

Status: open

Found by a [reading of the manual against the code](../../contradictions.md) (a model), and not by a run. A stop is promised to wait for no other sender's ordinary turn.

Cause: a node's I/O thread runs brief jobs itself. If one hangs, a standby takes over after 1.5 ms, and looks only every 2 ms (`crates/node/src/standby.rs`).

No fix was tried, and there is no test. Handing every job to a worker would end it, at a wake-up each.
