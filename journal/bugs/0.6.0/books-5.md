# books-5: held bulk kept the deadline and rank of control that had expired

Status: fixed

Found by an outside check of clients' records (a model), on real processes with no fault. When the rule opened, 32 to 138 of 400 control messages for another actor were refused.

Cause: a loan outlived its lender, so the whole backlog was resumed as overdue, at control's share.

Fix: a suspended queue notes where a message has left it. Before it is resumed, each message from there to its front keeps only what its successor lends, in slices. To do that at each expiry was rejected, since steady control behind a backlog would walk it every time.

Test: `held_backlogs::freed_bulk_does_not_keep_the_deadline_of_control_that_has_missed` in `crates/sim/tests/contract`. Without the fix 638 of 3,002 control messages are delivered.

Cost: resuming such a queue begins a tick later for each 8,192 messages. Loans to messages that still have their bookings stand, since those passed the test.
