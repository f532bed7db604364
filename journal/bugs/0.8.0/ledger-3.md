# ledger-3: `watch` gave a control loop one line a cycle, and its commands expired

Status: fixed

An outside test showed it in 3 of 3 runs. A reader that emptied its pipe every 10 ms got 496 of 1,000 commands, where 0.8.0 gave all. The fix of [admitted-16](admitted-16.md) brought it in, and no release had it.

**Cause.** `watch` waited for its reader after every line, though only a signal that brakes needs that.

**Fix.** It waits after a trip, a safety command and `go_safe`. After any other line it goes on, until the output has not been empty for half a second. With no such limit, a pipe full of old moves could lie ahead of a stop.

**Cost.** Up to half a second's moves can lie ahead of a stop, where one could. Safety commands still come one to a cycle, since each is confirmed before the next is taken.

**Test.** `watch_prints_a_command_while_the_last_is_unread` in `crates/tidegate/tests/commands/relaying.rs`.
