# known-7: a cut-off gateway can hand over a command up to 100 ms after a stop withdrew it

Status: limit. No gateway can tell a cut link from a quiet one

The manual has said so since commands could be withdrawn. No fix exists for its core.

Proof: take two runs in which a gateway holds a command, and last hears its shard at the same moment. In one the link is merely quiet. In the other it is cut, and a stop is delivered just after that moment. The gateway has had the same inputs in both, so it acts alike. If it ever hands a command over in the first run, it does so after the stop in the second. There are only two ways out:

- It hands nothing over. Any word that allows a hand-over is already old when it comes, so a shorter lease only narrows the gap, and costs a commit for each command.
- The stop is not `Delivered` until every gateway has answered or its lease has run out. One dead gateway would then make each stop of its zone take 100 ms and not 20, and the machine would move just as late.

A second reading found no gap in this proof.

What was fixed: slow confirmations could add any time to the 100 ms. They now add at most 400 ms, and nothing is handed over more than 100 ms after the last one came. See [gateways-3](gateways-3.md). `braked` never claims such a machine.

Until [lasts-5](../0.7.0/lasts-5.md) was fixed, the bound did not hold for safety commands at all. It now holds for all but a stop's own. A third reading, made then, found no gap either: asking the shard before each hand-over is a lease of one round trip, and is the first way out.

Test: `swarm_of_stops` in `crates/tidegate/tests/turns` holds gateways that are cut off to the bound. The test that demanded no hand-over at all is deleted, since the proof shows that it cannot pass.

Cost: none.
