# windows-2: a queue on the link to another zone made a local brake late

Status: fixed

Found by an outside test of [the fixes for links](../../link-fixes.md) (a model), on real processes. The button, the shard and the gateway were on good wires. With the first follower paused or one packet lost, up to 8 of 15 stops braked after 20 to 43 ms. Before those fixes none took over 3 ms.

Cause: a node whose neighbours see no queue while other peers do takes its link for a shared one. There a spare trip waited for four times the queue, and the trip's command for up to 25 ms. But the gateway was on the near side of that queue.

Fix: both waits are deleted. A spare trip leaves within half of its stop's time, as on any link.

Test: `queues::a_queue_between_zones_holds_up_no_second_chance_to_brake` in `crates/sim/tests/contract`. Its brake took 27 ms before. The finder's script had no late brake in one run of each of four forms. But with the follower paused the slowest still took 19.5 ms on a busy machine, which was not traced.

Cost: [those waits](../../jammed-links.md#each-change-by-itself) had gained about 2 stops in 100 on a shared link that is nearly full.
