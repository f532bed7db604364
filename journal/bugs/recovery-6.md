# recovery-6: one runaway planning message takes down nodes, and with them stops

Status: partly fixed

Found by an independent test of recovery (a model). Lines of code below are those of 27bd9fb.

- Promised: "an allocation that fails: its node goes on". Kind: crash.
- Takes: nodes under `ulimit -d`, a handler that takes memory in pieces, and 1,500 other messages a second.
- Seen: the leader's process ended in 10 of 10 runs. In 6 a second node ended too, and 42 to 60 of about 465 stops were `Unconfirmed`. The control, one large allocation, lost no node: 2 of 2. A control group's limit was not tried.
- With raw `exit_group` (documented as not contained) nothing ends it: 15 deaths in 12 s, and 25 in 20 s, with 60 to 76% of stops `Unconfirmed`, 3 of 3. The message had an hour left. The control, the library's `exit`, cost one restart and no stop.
- Cause: the guard does not know rlimits (`crates/node/src/memory.rs:27`). The halted thread keeps all the memory, so the node's next allocation or thread fails. The second death is inferred to be the turn's rerun, when the failure was not logged first.

Fix, for memory: the guard counts the limits on data and on addresses. That alone would have had the node exit at three quarters, so the thread is now halted by a signal at three fifths, in the way of one that overflows its stack. The first version let a handler that sleeps between its allocations get away, since the interrupts that lead it out of the C library grew too rare during each sleep. A node is worn out once halted threads hold three quarters of what was free, not half. The share of threads for blocked handlers also allows for those limits, since stacks count in them. The script then still lost a node in 3 of 13 runs. Memory grew twice as fast in those that were traced, as it does when a batch is given up and its turn runs again beside it. Two threads each had only half of the page faults, so neither was blamed. Turns that take memory side by side are now judged together.

Tests: the unit tests in `crates/node/src/scales.rs`, `crashes::a_turn_that_takes_memory_in_pieces_is_halted_short_of_the_limit_of_its_process` in `crates/node/tests/cluster`, and `testing/bugs/recovery/one-message-ends-all-nodes.py`, which then lost no node in 27 of 28 short runs on an overloaded machine. In the other, one node exited with code 1 at about the three quarters where it is meant to; why the thread was not halted sooner is not known.

Cost: a turn that takes between three fifths and three quarters of the free memory no longer gives it back by ending.

Fix, for a raw `exit_group` and a `SIGKILL` that the process sends itself: the threads that run handlers have a seccomp filter, which turns those calls into a signal (`crates/node/src/sys/exits.rs`). They then count as `exit`. Counting deaths for each turn was not built: it needs several of them, and would blame a sound turn for an operator's kills.

| Risk of a filter | What is done |
|---|---|
| Programs that a handler starts inherit it. | It traps only calls from this process's own code. Without random addresses, such a program can still end by `SIGSYS` as it exits. |
| The child of `posix_spawn` exits with its signals blocked. | The C library's own `exit_group` is let through. |
| A unit's `SystemCallFilter` can end a process that calls `seccomp`. | Under another filter it uses `prctl`. |
| Kernels before 5.16 slow filtered threads down. | It opts out of that. |

It costs those threads `no_new_privs`, which the documented unit sets anyway, and the kernel's check at each system call, which was not measured. Only x86-64 was run. `crashes::so_it_is_if_the_handler_goes_round_the_c_library` fails without it. The script with `exit` had one restart and 342 of 342 stops delivered, in one run, as had its control.

Standing in for the C library's `syscall`, as the node does for `_exit`, was built for x86-64 (eb1fa232) and removed. It worked: the script had one restart and 336 of 336 stops delivered, in one run. But an executable exports that symbol (`nm -D`). So it took over every futex of a user's program and every such call of its shared libraries, ahead of any preloaded library, and with no node running too. It was compiled code where the C library's is a stub that leaves the stack alone, on which a raw `clone` or `rt_sigreturn` relies. No failure was seen. But it caught one way to write a call that no handler makes by accident, and inline assembly, other processors and `SIGKILL` kept the bug open.

Open: a kill by another program that the handler starts, any other fatal signal, and a call from a library that was loaded after the node started. Each looks like any other loss of the node. The one run above in which memory ended a node is also unexplained.

Test, expected to fail: `crashes::so_it_is_if_the_handler_has_another_program_kill_the_node`, and the script with `exit shell`.
