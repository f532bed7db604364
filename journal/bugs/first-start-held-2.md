# first-start-held-2: a first start is still held if another member wins the second election

Status: open

[The manual](../../docs/restarts.md#the-restart-hold) says that a first start needs no order. The [example terminal](../example-terminal.md) had one shard held at its first start, in one of about 35 starts, while two cores carried several clusters and a compiler. No machine moves wrongly. `status` lists the hold, and `tidegate release restart` ends it. The example gives that order at its opening.

Cause, from the nodes' logs:

| Time | Node | Event |
|---|---|---|
| 12.946 | yard-2 | It leads shard 5, with no hold. |
| 12.956 | yard-2 | It is deposed. |
| 12.972 | yard-0 | It leads shard 5, and holds its machines. |

This is [first-start-held](first-start-held.md) with another winner. That fix has the first winner remember the other members' processes, in `Shard::take_office`. No other member remembers them, so one that has the first entry and wins the second election sees a restart.

A fix, by reading and not built: a member also remembers them when it gets the first entry, if in that term and in its present run it voted for a candidate with an empty log. Getting the first entry is not enough, since an emptied disk gets it too.

There is no test. The lossy first starts of `restarts::a_first_start_on_a_lossy_network_needs_no_order` pass.
