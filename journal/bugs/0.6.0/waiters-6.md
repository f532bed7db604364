# waiters-6: one very slow stop handler still gets its neighbours' stops refused

Status: fixed

Found by an outside test of the fixes for load (a model), on real processes. One crane's stop had been taking 14 to 17 ms. Up to all 63 other stops of a zone stop of 20 ms were refused.

Cause: that crane is booked first, with its own true time, which the fix of [strain-4](strain-4.md) left.

Fix: a safety handler that has been over its budget by more than 0.1 ms is *slow*. Slow stops together reserve at most 5 ms in 20 beyond their budgets. Any further one reserves only its budget, and follows the stops that came with it. The first version put them a whole window late, which caused [plans-1](plans-1.md). If it is over by more than 2 ms it also takes no worker, so later stops do not wait for it. A shard starts four such jobs at once.

| other option | why not |
|---|---|
| Only change the order within a broadcast | A stop that arrives during the slow turn is still refused. |
| Put every stop that is over its budget last | One preempted turn lifts an estimate a little, and that stop would then wait for any backlog of safety messages. |
| A thread for each slow stop | A whole zone of them would take the cores from the node's own thread. |

Tests: `slow_stops` in `crates/tidegate/tests/turns`, with one slow handler, with 3 to 40 whose times add up, and with stops that arrive meanwhile. All three fail without the fix.

Cost: a stop whose handler has been taking longer than its deadline is now tried, and may miss, where it was refused at once.

## Handlers that declare it

A safety handler with a budget of over 2.5 ms was booked in full, so its neighbours' stops had to wait for it or were refused. Up to four such stops of a shard now run on threads of their own, and are booked only for their start ([`dear_stops.rs`](../../../crates/proto/src/leader/schedule/dear_stops.rs)). A later stop for the same actor is accepted only if it can wait for that turn. A fifth at the same time is booked in full, as before.

Tests: `slow_stops::handlers_that_declare_most_of_the_deadline_cost_their_zone_no_stop`, with one, two and four handlers of 16 ms in a stop of 20, and the one after it.
