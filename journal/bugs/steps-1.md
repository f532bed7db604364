# steps-1: accepted work can miss while `apply` takes a step

Status: fixed

Found by the drill's `apply` fault, which excuses nothing. Of the swarm's seeds 400,000,000 to 400,000,599, three had one accepted operation miss before any other fault had begun:

| Seed | Operation | Reason |
|---|---|---|
| 400,000,351 | An ordered group, released at 40 ms and due at 60 ms | `votes_missing` |
| 400,000,366 | A message, released at 60 ms and due at 65 ms | `expired` |
| 400,000,454 | An ordered group, released at 40 ms and due at 200 ms | `votes_missing` |

The outcomes are true, and no stop was among them.

Cause, by reading and not by a trace: at each step every shard is handed over and back. A leader first drains for up to half a tick, and its successor must be elected, so a window of 5 ms can fall wholly in the gap. `consider_leaving` waits for a lull only in groups that are due within ten ticks, and not in held messages. A `drain` or `move` has the same gap, which the checker excuses.

A longer wait for a lull would not do, since steady traffic has none. Either a leader picks the time of its hand-over and accepts nothing whose window lies in it, or it takes a step within its term.

Fixed: a leader [takes a step within its term](../steps-within-a-term.md). Test: `held_messages_that_were_accepted_do_not_miss_while_a_change_is_applied` in `testing/drill/tests/simulated.rs`.
