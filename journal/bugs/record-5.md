# record-5: an actor's report is hundreds of ms past its bound behind its own long or large turn, and `Report::held` says 0

Status: fixed

Found by an independent test of a record of requests against the promises (a model). Lines of code below are those of 27bd9fb.

- Promised: "`Report::held` gives the wait behind a long turn", and after a group's verdict "says how long that took".
- Kind: broken promise, and a wrong `held`. The large turn is known, with loss; the long turn, the group and `held` are new.
- Takes: plain use, inside the declared budget: a turn that sends with a 20 ms deadline, and either works for 200 ms or changes 2 MB (2 ms each way, no loss).
- Seen: long: 12 of 12 reports came about 190 ms after the deadline, with `held` 0. Large: 12 of 12 came 79 to 240 ms after it, with `held` 0. The first word is mostly `Unconfirmed` ("go safe, and do not send it again") for a message that was past its deadline before it could leave; `Refused(Expired)` follows. Controls: none late. In the random runs a group member's send came 2.2 s late with `held` 0, when a cut delayed the verdict while its shard served.
- Cause: the send enters the outbox only when its turn is logged, so its report does not exist during the wait. `crates/proto/src/leader/route/groups.rs:301-308` adds to `held` only for reports already in the mailbox.

Fix: when a turn comes to count, the leader notes each of its sends whose deadline has passed already, and each that was refused at once (`crates/proto/src/leader/execute/late_sends.rs`). Their reports have that wait in `held`, after a long turn, a large one or a verdict. The first version missed the refusals that the job itself reports after saving a large state; the script showed them.

The report cannot come sooner, since an actor hears none during its own turn. Its first word can still be `Unconfirmed`, which is true, with `Refused(Expired)` after it.

Tests: `own_turns::*` in `crates/sim/tests/contract`, and `testing/bugs/record/late_report_own_turn.py` with `long` and with `large`.

Cost: none measured.
