# keepers-2: after a takeover, ordinary turns passed an overdue stop timer in a shard with many timers

Status: fixed

Found by a reading of the code (a model), and shown in the simulator only. Beside 5,000 other timers that were not even due, a machine drove after a restart, and only then ran the stop timer that had fallen due before.

Cause: a new leader reads 512 timers in a step, and schedules none until it has read them all. Ordinary messages ran meanwhile. Likewise only 32 safety timers are on the schedule at a time, and ordinary turns ran if those all ended without a turn.

Fix: no ordinary turn starts until the timers are read, or while a safety timer is due that is not on the schedule. Waiting only in shards that have safety timers was weighed, but the logs of earlier releases do not say which those are.

Test: `overdue::no_ordinary_turn_passes_an_overdue_stop_timer_however_many_timers_there_are` in `crates/tidegate/tests/turns`.

Cost: after a takeover, ordinary turns wait one step for each 512 of their shard's timers. Stops do not wait.
