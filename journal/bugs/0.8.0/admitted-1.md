# admitted-1: two processes of one node split a shard

Status: fixed

Found by an outside test, in 8 of 8 runs. n1 ran on two hosts with one address, and n2's packets to the new process were delayed by 1.5 s. After a partition, one side delivered a stop while the other delivered a move. When it healed, a confirmed turn was gone.

Cause: a replica trusted a process, and not what that process had promised. A recovering process joined one member's stale answer to the other's fresh one, although the first had turned to the other process since.

Fix: [tickets](../../tickets.md). Every replication frame carries one. A member turns to another process only for a greater ticket, and nothing said or answered under an earlier ticket counts.

Cost: a byte in each replication frame, and a round trip when a node restarts.

Test: the model `twins`, in the quick and the deep suite. It has two live processes of a member or of a spare, with changes of seats.
