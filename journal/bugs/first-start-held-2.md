# first-start-held-2: a first start is still held if another member wins the second election

Status: fixed

[The manual](../../docs/restarts.md#the-restart-hold) says that a first start needs no order. The [example terminal](../example-terminal.md) had one shard held at its first start, in one of about 35 starts, while two cores carried several clusters and a compiler. No machine moves wrongly. `status` lists the hold, and `tidegate release restart` ends it. The example gives that order at its opening.

Cause, from the nodes' logs:

| Time | Node | Event |
|---|---|---|
| 12.946 | yard-2 | It leads shard 5, with no hold. |
| 12.956 | yard-2 | It is deposed. |
| 12.972 | yard-0 | It leads shard 5, and holds its machines. |

This is [first-start-held](first-start-held.md) with another winner. That fix has the first winner remember the other members' processes, in `Shard::take_office`. No other member remembers them, so one that has the first entry and wins the second election sees a restart.

Fix: each member remembers the others' processes when it votes for a candidate with an empty log. It need not wait for the first entry: while all three processes are those of that vote, no disk has gone back. The comparison also leaves out the member's own place, which a vote fills and a campaign does not. Replication itself is unchanged.

Cost: none.

Test: `restarts::a_first_start_on_stalling_hosts_needs_no_order` in `crates/tidegate/tests/turns`. Without the voter's memory 17 of 300 seeds were held, and with it none. The test keeps the first 150.
