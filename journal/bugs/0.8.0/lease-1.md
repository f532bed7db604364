# lease-1: a stop that comes just after its gateway has attached can trip the machine, and yet not be called braked

Status: open

Found by `a_brake_after_the_deadline_does_not_count_however_late_one_asks`, which failed in 1 of 4 runs of its suite on a crowded host, and in 0 of 54 by itself. It came with the [gateway's lease](../../gateway-lease.md). The machine brakes all the same.

Cause (read, not shown): a gateway confirms no trip before its first proof, which takes one commit after its welcome. A replica forgets a stop after half a second to a second. If that commit takes longer, nobody tells the sender.

Likely fix: the welcome is a quorum's answer too. With the replicas and the time of the request in it, it can begin the lease.

That test now waits for a commit before its second stop. No test shows it.
