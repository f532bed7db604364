# noise-2: stolen time passes for a shortage of processors

Status: open

Found by the project's own benchmarks, on [200 virtual machines](../where-the-time-goes.md#d139a296-beside-the-earlier-build).

- **Refusals.** Nodes whose I/O threads were idle 82% of the time refused 5.1% of bulk, 1.0% of normal messages and 14% of wide groups as `overloaded`. They counted 274,787 ticks as short of processors, and none as short of links. The suspect is `node/src/idle.rs`, which takes stolen time off idle time in each 100 ms, so that one freeze can make a half-idle host look full. That is not proven: a tenth of the hosts were over 84% busy, mostly outside their nodes. The simulator has no stolen time.
- **Leaders.** There were 3,276 takeovers and 2,026 hand-overs for eight faults.
- **Broken promises.** 85 accepted operations missed with no excuse, and the listed ones were messages of 50 ms between carriers. 21 reports were late, by up to 123 ms, where the earlier build had one. The five worst belong to planners 1023, 1223, 1823, 2223 and 2823, which probably share a shard. Neither was traced.
- **Stops.** 315 were refused as `deadline_too_short`, and 152 as `clock_too_uncertain`.

There is no test.
