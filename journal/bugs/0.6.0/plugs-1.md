# plugs-1: after one unconfirmed stop, a button sent its next stops only once

Status: fixed

Found by an outside test of the clients (a model). With the first 4 ms of each lost, 6 of 8 stops braked nothing, ever.

Cause: asking about the unconfirmed stop backed the whole stream off to 200 ms, and a new stop's repeats obeyed that. Only a stop behind a default stop lifted the wait, and only for one repeat.

Fix: any new safety message starts the back-off afresh, for clients and actors alike. The count of unanswered tries is kept apart.

Test: `repeated_stops::a_stop_is_repeated_although_an_earlier_one_is_unconfirmed` in `crates/sim/tests/contract`.

Cost: each stop to a shard that is down brings about a dozen quick repeats.
