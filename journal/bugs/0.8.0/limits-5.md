# limits-5: three nodes with cores to spare accept messages that then miss, and report late

Status: partly fixed

An outside test (a model) found it in 0.8.0. With `mixed` on three nodes, 168,000 messages a second gave 1,245 accepted misses and 563 late reports, on 3.7 of 8 cores. In the simulator it had 61 to 456 misses, most at the load's start.

A trace of each admission and batch showed the cause. The nodes' own threads were full, so a step took 3 to 5 ms, and a worker gets one batch in a step.

- Timers that were overdue counted as rigid bookings that the batch must make way for. So each batch ended after 0.5 ms of budgets, which was two timers. The further a worker fell behind, the less it did.
- A message that expired between a batch's filling and its start kept all of its actor's later turns from running. Those waited for another batch, and some expired in turn.
- No lower priority gave way until the thread had gone without rest for 60 ms.

A batch now goes by what its turns are likely to take, makes way only for accepted messages, and is at least as long as the last one waited for the thread. It passes over a message that has expired. Lateness presses on lower priorities. [One plan](../../one-plan.md) has what each gained.

Cost: a timer can wait for a batch of 1 or 2 ms, where it waited for 0.5. Handlers that all jump from their usual time to their budgets keep the node's own thread for up to 2.6 ms and one turn, where it was 0.8.

Test: `workloads::nothing_that_is_accepted_misses`, with `full-threads.toml`. Ten seeds of it had 170 to 379 misses each, and now have none.

## What is left

In the simulator, at the sudden start of two to four times the load that fits, a run of the whole of `mixed` still has 4 to 21 misses and up to 272 late reports.

- **Groups** that were accepted before the steps grew. Each hop of their votes then takes a step. Planning hops with the node's recent worst delay halved the misses, but it would refuse groups after every stall, and was not kept.
- **Large turns.** Turns that send 40 to 240 kB queue for the log, and hold their actors for over 100 ms. Their actors' reports wait, and a few accepted messages miss. Undoing such a turn three stalls sooner gained nothing. The job should refuse large sends of low priority while turns queue.
- **Takeovers.** A stop that waits for a long step deposes its leader, and reports wait for the next one.
- **Batches that are cut short.** An urgent arrival cancels a batch of over 2.5 ms, even if that is long only to make up for a slow thread. It was seen once, with handlers of 60 µs.

Large turns and batches that are cut short have [since been worked on](../../keeping-the-plan.md#full-threads). That halved the late reports, and left the misses of groups.

Test, expected to fail: `testing/bugs/run.py limits-5`.
