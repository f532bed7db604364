# recovery-5: waiting messages were lost if the host that kept its boot had been voted out

Status: limit, for a member that starts late

Found by independent tests of recovery and of stops (models). The second find is losses-10. Its node got its SIGTERM first, or had died long before, and only the other two hosts booted. See `testing/bugs/recovery/time-lost-first-stopped.py` and `testing/bugs/losses/time-lost-node-long-dead.py`.

Cause: a pair elects without the member that is out, and only voters gave their marks.

Fix: one of a pair that has no time of its own asks that member, and holds its election for up to 250 ms after its start.

That first fix left a member that starts later (`--late`), since stops must not wait for it. The pair now serves without the time, and its leader asks all members for a mark from before the loss. A member keeps its last such marks when it catches up. With one, each message whose sender is still being asked in vain gets a new time of sending.

The second fix at first kept every waiting message back in this way, with a fence for those that a later one passed. That made a running sender's report late by the whole outage ([orders-4](orders-4.md)), and was undone.

Left, and no fix is possible: the messages of an actor that runs and has lost the time too. The pair cannot tell an outage of a second, after which a message has time left and the third member is about to return, from one of an hour, after which its sender's report is overdue and the third is dead. The brief promises the report, so the message is missed at once.

That claim was doubted later, and looked at again:

| Proposal | Why it is no default |
|---|---|
| Trust a battery clock | Wall clocks may do anything. One that is slow would run a message after its deadline, and a stale lift is worse than one that is given back. |
| Use the wall clock only to decide whether to wait | It runs nothing late, but makes the report's bound rest on that clock, and the protocol reads none. |
| An order to wait for the third node | An operator who can give it can start that node first, which the manual says. |
| Report "unknown, may still run", and keep the message | A sixth outcome that every actor must handle, and on which it can neither send again nor rely. |
| Ask other shards, or gateways | A host that has booted has no clock in common with them. |

Nothing that was confirmed is lost: no turn ran, the reason is true, and the sender has the message back. It left the known issues for that reason, and a review put it back: the contract says that a host which kept its boot is enough, and nothing was fixed.

Test: `restarts::the_host_of_a_member_that_is_out_keeps_the_time_for_the_pair`, and the three after it, in `crates/sim/tests/contract`. The last of them checks that a message which was given back stays so.

Cost: a pair whose third node stays away serves up to 250 ms later after one of its hosts has booted.

## Why no design keeps both promises

Take two runs. In both, an actor's message with 9 s left is waiting, the third member is down, and the pair's hosts boot.

1. The outage lasts 0.7 s, and the third member returns 2 s later. A host has kept its boot, so the message must run.
2. The outage lasts 20 s, and the third never returns. The deadline has passed, so the actor must have its report as soon as the pair serves. Every report says that the message can no longer start.

Until the third returns, the pair has the same disks and packets in both runs, and clocks that began at the boot. Wall clocks may show anything. So it does the same in both, and breaks the promise of one. Each proposal above either adds an assumption or chooses the other promise. The runtime keeps the report, since a sender that is told can act, and `docs/restarts.md` says so.

`restarts::a_pair_that_has_booted_reports_as_soon_after_a_short_outage_as_after_one_past_the_deadline` has both outages. Since 0.8.0 the contract counts only the hosts of members that take part in the restart. `an_actors_message_survives_if_the_member_that_kept_the_time_returns_late` is expected to fail.
