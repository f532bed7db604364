# relays-1: `watch` stood for a reader that had gone

Status: fixed

Found by an outside test of 0.7.0 (a model). With its reader dead for five seconds, the next stop was reported as braked, in 10 of 10 tries. If it printed to TCP and got SIGTERM after its reader's death, it left in good order, and the crane lifted on with no resume.

Cause: it only noted the hang-up, took a trip before it printed it, and never asked for `POLLRDHUP`. It also exited with 0 at a broken pipe, so no supervisor started it again.

Fix: it exits with 1 as soon as its reader has gone, and a stop counts as taken only once it is printed. [The journal](../../gateway-endings.md#watch) has the design.

Test: `watch_fails_as_soon_as_its_reader_has_gone`, on a pipe, a Unix socket and TCP; `watch_calls_no_stop_braked_that_it_could_not_print`; `watch_does_not_leave_while_its_reader_is_behind`.

Cost: `watch | head` now fails. A TCP reader that shuts down only its sending side counts as gone.
