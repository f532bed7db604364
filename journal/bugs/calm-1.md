# calm-1: hosts that keep stalling delay leaders and orders

Status: open

Found in the simulator while groups were measured, and not traced.

- With two stalling hosts in one shard, it had no leader for 150 to 300 ms at a time.
- With every host stalling ten times a second, for 3 to 100 ms, a cluster was sometimes not ready within 30 s.
- By reading, `undrain` and `move` wait for a shard's home to lead. A shard [no longer goes back](../calm-leaders.md) to a home that stalls, so they can wait as long as it does. The slow start may have the same cause.

There is no test.
