# thousand-6: nodes that have fallen behind stay without leaders after the load has ended

Status: fixed

Found in 0.8.0 by an outside test, as a part of [thousand-5](thousand-5.md).

**How it showed.** After a drill of 1,000 nodes on 200 machines, a few hosts knew no leader of some shards, and up to 1,286 actors gave no final answer. The checker calls that `lost_state`. No run has shown a loss. Ten slow simulated nodes show it too.

**Cause.** [Two loops](../../recovery-on-1000-nodes.md) keep those hosts full. A node reads for 700 µs before each step, so one whose steps are long stays seconds behind, and goes on repeating and campaigning on old news. And a leader sent hundreds of thin streams credit 50 times a second each, for as long as it was short of time.

**Fix.** Thin streams get no credit, and unused credit ends. A node that stays 50 ms behind for half a second reads for up to 20 ms before each step. On one set of 200 machines, 798 actors gave no answer without an earlier form of these two, and none in two runs with it.

**Cost.** Very many senders of under 50 messages a second each are no longer held back by credit, which cost more packets than they sent. On a node that stays that far behind, timers ring up to 20 ms later, and a stop can wait half as long again for its step.

**Tests.** `flood::nodes_that_fall_far_behind_their_sockets_keep_delivering_and_answer_at_the_end` demands a quarter of the control messages. Its drill, on eight seeds, has 0 to 24% on time without the further reading, and 50 to 82% with it. `credit::tests` has two tests, which both fail without their fix. The real shell's loop has no test of its own.
