# known-7: a cut-off gateway can hand over a command up to 100 ms after a stop withdrew it

Status: open

The manual has said so since commands could be withdrawn. No fix exists for its core.

Proof: take two runs in which a gateway holds a command, and last hears its shard at the same moment. In one the link is merely quiet. In the other it is cut, and a stop is delivered just after that moment. The gateway has had the same inputs in both, so it acts alike. If it ever hands a command over in the first run, it does so after the stop in the second. There are only two ways out:

- It hands nothing over. Any word that allows a hand-over is already old when it comes, so a shorter lease only narrows the gap, and costs a commit for each command.
- The stop is not `Delivered` until every gateway has answered or its lease has run out. One dead gateway would then make each stop of its zone take 100 ms and not 20, and the machine would move just as late.

A second reading found no gap in this proof.

What was fixed: slow confirmations could add any time to the 100 ms. They now add at most 400 ms, and nothing is handed over more than 100 ms after the last one came. See [gateways-3](gateways-3.md). `braked` never claims such a machine.

Test: `older_moves::a_gateway_that_is_cut_off_hands_over_nothing_after_a_stop_is_delivered` in `crates/sim/tests/contract` is expected to fail.

Cost: none.
