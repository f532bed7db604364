# known-8: a frozen or wild clock lets a message run late and be called delivered

Status: limit. A frozen clock is outside the assumed faults

Found by an outside reading of the manual and the journal (a model). A hypervisor that stops a guest's clock, or an oscillator beyond `drift_ppm`, is outside the assumed faults. But the answer is wrong, and a late command can move a machine.

If the clocks of all who take part stand still together, nothing that they read differs from a run with no freeze. So that case has no fix without an outside source of time.

Fix: in part. A leader that froze for 40 ms or more was replaced, and its held messages ran on time or missed. One that froze for 20 ms kept the lead, and ran a message 11 ms late a fifth of a second afterwards, though its followers had long shown the freeze. A leader now moves its shards' upper clocks on by what another node shows that it has lost. Moving the node's whole clock would save those messages, but would release early whatever had arrived since the freeze.

What is left: a turn that begins before any follower is heard, a freeze that no other node shows, and frozen clients and gateways.

Cost: one test for each envelope. A node whose clock jumps ahead can make its peers' waiting messages miss.

Test: `frozen_clocks::no_message_runs_late_once_a_follower_has_shown_that_the_leader_s_clock_froze` fails without the fix. No real machine was frozen.

In the simulator, three replicas that froze together for 1 s let a turn count 0.9 s past its deadline. Their clocks, timers and packets are then those of a run with no freeze, so no code of theirs can act otherwise. A client's clock shows the gap only when it next sends, which may be never. The test that expected otherwise is deleted, and the steps for deploying say not to pause or migrate a running machine.
