# overflow-in-malloc: a stack that overflowed inside the C library's allocator could end its node

Status: fixed

Found by a developer (a model), when the tests in `crates/node/tests/cluster` once ended with `SIGABRT` and seven more runs passed.

Run alone on a busy machine, `crashes::a_turn_that_overflows_or_aborts_is_failed_and_named_and_no_node_dies` aborted in 4 of 193 runs. A core file showed the halted thread two signal handlers deep above `malloc`, and a node's own thread waiting for that heap's lock. After 3 s of that the process ends itself.

Cause: a thread that overflows in the library is lent more stack, and a timer interrupts it until it is found outside. The first interrupt could come before the handler of the overflow had returned. That handler is not in the library, so the thread was halted with the lock. Only programs that use the C library's allocator were exposed.

Fix: the timer's signal is held back while any of these handlers runs. None of 297 runs then aborted.

Tests: that one, and the unit test in `crates/node/src/sys/crash.rs`, which does not depend on the race.

Cost: none.
