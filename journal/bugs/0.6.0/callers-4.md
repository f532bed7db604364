# callers-4: a third sender queues behind the client's other two

Status: open

Found by an outside test of clients and connectors (a model). Beside two busy senders, a third's message of 100 ms failed, 8 times of 8.

Cause: each track had one detour, and the second busy sender took it. Only the first unanswered message said whose backlog a stream had.

Fixed so far (`stream/outbound/detours.rs`): a track has three detours. Two belong to one sender at a time. The third is for senders with no backlog, and takes 64 messages or 128 KiB from each, so a light sender passes any number of busy ones. One message at a time from each was tried first: a second message 5 ms later queued. Letting large messages in failed with six busy senders.

Still open: while both private detours are taken, a further sender queues with whatever exceeds that share. More detours only move the limit. A stream for each sender would end it, but a shard keeps state for each stream, and a client can make senders without bound. The outcomes are true.

Tests, in `crates/sim/tests/contract/senders.rs`: `an_idle_sender_passes_any_number_of_busy_ones` fails without the change, and `a_burst_passes_the_backlogs_of_three_other_senders` is expected to fail.

Runs: the outside script passes on real processes.

Cost: a client can have 50 streams to a shard, up from 26.
