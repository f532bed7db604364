# strain-9: a burst of bulk deposes live leaders

Status: fixed

**Found by** an outside test under stress (a model), on real processes. Bursts of 30,000 tiny messages beside stops gave one or two takeovers a second, though no node waited long for a core. It is a cause of [drill-10](../drill-10.md).

**Causes.** A stop waited for a whole slice of reading and admission at each of three stages. And its own admission first had all plain messages logged, up to 128 KiB, which then left in its entry. A trace of the test showed that step take 14 ms, on a runtime that is 16 times slower.

| Change | Takeovers in the test |
|---|---|
| None | about 10 |
| A step admits only 48 messages for 4 ms after a stop. Not kept. | 12 |
| That, and each 128 bytes count as one more message. Not kept. | 8 |
| A cycle that has read a stop leaves out the lanes on which it is behind, and [the changes for floods](../../floods.md) | 2 |
| A stop passes the plain messages of other senders to other actors, under [one meter](../../long-steps.md) | 3 |
| That, and for 6 ms after a stop a step takes 16 KiB of plain messages, and counts each 64 bytes as one more message | 0 |

**Cost.** A look at up to one batch of plain messages for each stop. One that shares their sender or their actor still has them logged first. A shard that has had a stop within 6 ms takes large messages in smaller batches. The first stop of a while still waits for one full step. The last two changes were not measured on real processes.

**Test.** `largest::a_burst_of_bulk_deposes_no_live_leader` in `crates/sim/tests/contract`.
