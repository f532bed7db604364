# callers-4: a third sender queues behind the client's other two

Status: partly fixed

Found by an outside test of clients and connectors (a model). Beside two busy senders, a third's message of 100 ms failed, 8 times of 8.

Cause: each track had one detour, and the second busy sender took it. Only the first unanswered message said whose backlog a stream had.

Fixed so far (`stream/outbound/detours.rs`): a track has three detours. Two belong to one sender at a time. The third is for senders with no backlog, and takes 64 messages or 128 KiB from each, so a light sender passes any number of busy ones. One message at a time from each was tried first: a second message 5 ms later queued. Letting large messages in failed with six busy senders.

Since 0.9.0 the third takes any amount while it holds under half of its window, since all of that leaves at once. That is about 5,000 small normal messages, or 512 KiB. The old share holds beyond that.

Still open: while both private detours are taken, a further sender queues with whatever exceeds both. More detours only move the limit. A stream for each sender would end it, but a shard keeps state for each stream, and a client can make senders without bound. The outcomes are true.

Tests, in `crates/sim/tests/contract/senders.rs`: `an_idle_sender_passes_any_number_of_busy_ones` and `a_burst_passes_the_backlogs_of_three_other_senders` fail without the changes. `so_does_a_burst_that_is_a_backlog_itself` is expected to fail.

Runs: the outside script passes on real processes.

Cost: a client can have 50 streams to a shard, up from 26.
