# oracle-1: an actor's stop that meets an outage during an `apply` can be lost, and its machine runs on

Status: fixed

The [oracle of stops](../../oracle-of-stops.md) found it, with seeds 1248 and 2276 of `RULES=123`. It was shown only in the simulator. An actor sent a trip's stop to a machine whose nodes it could not reach, while `apply` was adding a machine. The nodes came back after the stop's deadline, and the machine went on taking moves. Its sender is not told `Delivered`. But the manual says that a trip's stop takes effect however late it comes.

**Cause.** Read, and not traced. The stops that a shard repeats are only in its leader's memory (`stream/outbound/late.rs`), and a final report takes a stop out of the outbox. The addition can go on only once the nodes are back. So it probably hands the sender's shard over between that report and the first repeat that is logged.

**Runs.** With outages of 1.3 to 15 s, 15 of 40 stories with an addition lost the stop. None of 60 without one did, although 40 of those killed the sender's leader during the outage.

**Fix.** A trip's stop that leaves its outbox with no turn goes to a table of the shard's state, until its receiver has noted it. A new leader repeats those. That alone was aimed at this bug, and the cause was not traced further.

**Cost.** Two more changes in the sender's log for each such stop.

**Test.** `an_actors_stop_outlasts_an_outage_during_an_addition`, in `turns/oracle/stories.rs`.
