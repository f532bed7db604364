# manual-1: after `shard_memory_mib` was lowered, a shard refused every stop

Status: fixed

Found by an independent test of the manual's procedures (a model), with `testing/bugs/manual/lowered-memory-refuses-stops.py`. 24 MB of bulk waited for its release, and the cluster was started again with 16 MiB. Every stop to that shard was `overloaded`, and `status` was healthy.

Cause: a priority may have its share less all that the lower ones hold. Safety's part was there only because those had been admitted under the same setting.

Fix: no priority is counted past its own share (`within_limits` in `stream/room.rs`), for receivers and senders alike. The count of clients' outcomes had the same mistake, with many small messages, and uses the same function.

Test: `memory::what_was_accepted_under_a_larger_setting_takes_no_room_from_higher_priorities`.

Cost: until the old messages have ended, a shard holds them beside the higher priorities' new shares.
