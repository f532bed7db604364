# Stops over a radio

These runs are the source of [the manual's limits](../docs/brakes.md#over-a-radio) for a radio link. They were written down at a03e2af2.

For 20 ms, a link's **longest delay one way, plus its longest fade, must stay under about 12 ms**. It should lose no more than 1% of the time, and give DSCP 46 priority. These are 1,992 simulated stops to 63 machines each, with `radio.toml`'s `[radio]` changed:

| Delay, ms | Time lost | Fades, ms | Braked in 20 ms, % | Brake p99.9, ms |
|---|---|---|---|---|
| 2 to 6 | 1% | 2 | 100 | 14.2 |
| 2 to 6 | 1% | 5 | 100 | 17.4 |
| 6 to 10 | 1% | 2 | 100 | 18.4 |
| 14 to 18 | none | | 100 | 18.5 |
| 2 to 6 | 5% | 2 | 99.95 | 17.3 |
| 2 to 6 | 1% | 10 | 99.75 | late |
| 10 to 14 | 1% | 2 | 94.7 | late |

| `scenarios/radio.toml`, seeds 1 to 3 | Braked, % | Confirmed, % | Valid lifts handed over, % |
|---|---|---|---|
| Simulated | 100, 99.98, 100 | 100 | 99.83, 99.83, 99.86 |
| Real, one zone of 15 machines with only its stops and lifts, at a load average of 58 to 71 on 32 cores | 100 | 99.93, 100, 100 | 99.83, 99.77, 99.90 |
| Real and whole, at a load average of 90 to 187 | 97.9, 99.0, 99.1 | 98.4, 99.1, 99.3 | 99.27, 99.75, 99.88 |

The link loses about 0.01% of those lifts. About 0.13% go stale before their turn, on any link: each waits behind the same planner's earlier lift to the same crane, which a rule holds until its deadline. That share grows with the lifts that one planner sends to one crane, here one every three seconds, and a quarter of them invalid.
