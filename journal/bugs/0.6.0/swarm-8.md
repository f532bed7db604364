# swarm-8: a broadcast that a rule raises ran after its sender's later safety message

Status: fixed

Found by `swarm::every_rule_holds_while_running_nodes_take_up_others` in `crates/sim/tests/synchronizers`, in seed 8, with the fix for [manual-7](../manual-7.md) applied. That fix only changed the sizes of packets.

A client broadcast `T` at an ordinary priority, under a rule that raises it to safety. 225 ms later it sent one member another, as a safety message. The member ran the second, and the first 1.4 ms after it.

Cause: the judge was wrong, and the runtime was not. `T` is usually the swarm's resume. In this seed the next file named it only as a permit's `revoked_by`, which makes it a stop. The second message arrived first and fenced off its predecessors, and [a stop passes that fence](dates-3.md), as the manual's promise of send order says. The judge knew that exception only for the kind `S`.

Wrong guesses: that a new leader had scheduled the two out of order, or had dropped the fence. A trace of admissions showed one leader, and the second message naming its predecessors.

| Option | Why not |
|---|---|
| Supersede the raised stop, as 0.6.0 did | It had another key than the second. That key's permit would stand, and its machine could move. |
| Have the safety message wait | The shard cannot know the kind of a message that has not arrived, so every stop would wait for lost bulk. |

Fix: the judge allows the pass only if a file of the trial makes a stop of `T`, the passed message is a `T` that was sent at an ordinary priority, and the other was sent as a safety message. The seed then passes on the code on which it failed.

Test: `standing_stops::raised` in `crates/tidegate/tests/turns` forces this order. A raised kind that is no stop is superseded, and one that revokes runs and revokes.

Cost: none.
