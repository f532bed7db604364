# clients-6: C said that nothing was done of a message that was delivered

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** In 32 of 40 closes, a send on another thread gave `TIDEGATE_INVALID` and was delivered.

**Cause.** The message was posted before its ticket's handle was made, which fails once the client is closed.

**Fix.** A send holds the client's lock for reading, and a close takes it for writing. So a send is made with its ticket before the close, which then waits for it, or not at all.

**What did not work.** Returning `OK` with a dead ticket was considered. The message could then have been posted after the close's flush, and lost unseen.

**Test.** `a_send_beside_a_close_is_made_whole_or_not_at_all` in `crates/c/tests/client.c`.

**Cost.** A shared lock and one more look-up for each send.
