# reports-9: a node that had stopped never exited while its log's reader was stuck

Status: fixed

**Found by** an independent test of what the code assumes of Linux (a model).

**How it showed.** The process stayed, silent, and ignored SIGTERM, so nothing started it again.

**Cause.** The main thread wrote its last words with no limit, behind the log's thread. It also printed `is ready` itself.

**Fix.** Both are written by other threads, and the last words are waited for for one second.

**Test.** `crates/tidegate/tests/commands/outlasting.rs`: `a_node_that_has_failed_exits_though_nobody_reads_its_log`.

**Cost.** A command whose standard error is not read for a second exits with 1 and no words.
