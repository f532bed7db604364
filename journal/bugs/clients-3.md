# clients-3: the C library panicked in an exit handler, and dropped the last sends

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** `tidegate_close` from `atexit` or a C++ destructor gave `TIDEGATE_FAILED` with no text, and a 200 KB message was lost 10 times of 10.

**Cause.** glibc destroys thread-locals before it runs exit handlers. The executor kept its parker in one, and the library kept the texts that it lends in four more.

**Fix.** What a thread has lent is kept under one POSIX thread key, which `exit` leaves alone. A wait makes its own parker.

**What did not work.** Falling back to leaked memory once the thread-locals are gone was considered. It would have left texts that were lent before `exit` dangling in the handler.

**Test.** `calls_work_in_an_exit_handler` in `crates/c/tests/client.c`.

**Cost.** One small allocation for each wait.
