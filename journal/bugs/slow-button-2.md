# slow-button-2: `send` holds a stop for half a second once a shard's first three nodes are retired

Status: open

Found by the script of [earlier-4](0.6.0/earlier-4.md), as it was written for 0.6.0. In a zone of six nodes, the three of a crane's shard are replaced, stopped and retired. A new `tidegate send` with a button's key then sent its stop after about 0.51 s, in both of two tries. The stop was delivered, and the command printed `late_ms` and exited with 1. By reading, 0.7.0 waited as long and reported success.

Cause, by reading `Purpose::patience` in `crates/tidegate/src/client/connecting.rs`: the client can stop none of its recipients while it looks for their shard on its first nodes, so it waits its longest for one of those. It should not wait for a node that is retired.

A client that stays connected, as a button should, does not pay this.
