# reach-1: `tidegate_close` ignored its timeout beside a send that was stuck

Status: fixed

It was a lead, which a test then showed. Cause: it waited without limit for the lock that sends share.

Fix: that wait counts against the timeout. A send that comes back after such a close fails if the connection has ended.

Test: `a_close_keeps_its_timeout_beside_a_send_that_is_stuck` in `crates/c/tests/client.c`.

Cost: none.
