# calm-1: hosts that keep stalling delay leaders and orders

Status: fixed

Found in the simulator while groups were measured.

| Symptom | Cause | Fix |
|---|---|---|
| With two stalling hosts, a shard had no leader for 150 to 300 ms. | A follower added eight times its own worst stall, up to 224 ms, to its patience. It did so even toward a leader that had stepped down and was asking for its vote. | The addition ends at three ticks unless it is short of processor time. A leader's own bid is granted at once. |
| With every host stalling, a simulated cluster was not ready within 30 s. | The simulated drill waited for every shard to be led by its home. The zone itself served within 115 ms. | Where hosts stall, it waits for leaders wherever they are. |
| `undrain` and `move` could wait until their timeout. | A home that keeps stalling declines its shard. | The order overrules that. If the home cannot keep up, the timeout's message says so. |

Tests: `stalling_hosts` in `crates/sim/tests/contract`. [The figures](../cost-of-takeovers.md) are in the journal.
