# swarm-8: a broadcast resume runs after its sender's later safety message

Status: open

Found by `swarm::every_rule_holds_while_running_nodes_take_up_others` in `crates/sim/tests/synchronizers`, in seed 8, with the fix for [manual-7](../manual-7.md) applied. That run has no restore, so the fix only changed the sizes of packets.

A client broadcast a resume to a changing set at an ordinary priority, under a rule that raises it to safety. 225 ms later it sent one member another, as a safety message. The member ran the second, and the first 1.4 ms after it. That breaks send order.

It was not traced, and no fix was tried. It has no test, since the seed holds only with that fix.
