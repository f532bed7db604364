# A turn that takes its node down

## The problem

One bulk message overflowed a planner's stack. The leader died, a follower took over 15 ms later, found the accepted
message in the log, ran it and died too. The cranes on those nodes lost their quorum. From a timer it never ended.
A follower has to learn what the dead leader was running, and 400,000 turns a second cannot each pay for that.

## Options

Only the last was built. The others were ruled out on paper.

| option | why not |
|---|---|
| Log "about to run" before each turn | A sync and a round trip on every turn. |
| Fail whatever a dead leader may have been running | Every ordinary kill would fail innocent accepted messages. |
| After a takeover, log before running inherited turns | Finds the turn at the second death, which is the quorum. |
| Note the turn in a mapped file, and read it at the restart | The restart takes a second, and the follower 15 ms. It also blames whatever ran when someone killed the node. |
| Send last words from the signal handler, then die | The keys belong to the I/O thread, which may be the one that crashed. And one node for each message is too many: a sender that retries kills the next leader before the first is back. |
| Handlers in a child process | Two more wake-ups and a copy for each batch, on the stop's path too. |
| `longjmp` out of the handler | Frees frames without their destructors, which scoped threads and pinned values rely on. |
| **Halt the thread in the signal handler** | Chosen. A job owns all that it changes, and the node already copes with one that never returns. |

A turn costs two relaxed stores. The I/O thread finds the halted job in its next cycle, and logs an ordinary failure.

## What a halted thread can still break

**Locks.** A recursion that allocates nearly always overflows inside `malloc`, whose frames are the deepest, and may
hold its arena's lock. The I/O thread would stop at its next `free` there, before it had logged anything. Probing
the lock afterwards only tells that it is too late. So each job thread has 16 MiB of closed stack in reserve. An
overflow in the C library opens it, and a timer interrupts the thread every few microseconds until it is found
outside. As a last resort the halted thread watches the node's cycles, and ends a process that stands still. With the reserve
taken out, the test that overflows in `malloc` does end that way.

The waits between those interruptions were at first 1 to 50 µs. On a crowded virtual machine the test then ended the
process in 8 of 16 runs, and under `strace` it always hung: leaving the signal handler took longer than the longest
wait, so the thread never moved, and kept the lock. The wait now grows while the thread is found in the same place.

**Memory.** We first counted only threads. Then a recursion with a 3 KB string in each frame kept about 200 MB each
time, so the bytes are counted too. A sender that retries would still wear out one node after another, which is why
repeats are paused.

**Corruption.** After a real memory fault nothing in the process can be trusted for long. The node lives just long
enough to log the failure and hand over. That is a judgement: the other course is to let the next leader fault too.

## The kernel's kill

Nothing runs after `SIGKILL`, but using up memory takes time. The I/O thread weighs any turn that has run for 5 ms,
and fails it once it has taken half of what was free. A fixed limit would be wrong for either a small node or a large
solver. The thread's own page faults say whether the growth is its doing. This was tried against a made-up figure
of free memory, not against the kernel's killer.

## Exits, and threads that a handler starts

`exit` has a hook and `_exit` has none, so at first `_exit` took down one node after another.

| option | why not |
|---|---|
| A seccomp filter that traps `exit_group` | Child processes inherit it and could never exit. It also taxes every system call of the I/O thread. |
| A sibling process that sends last words | It has no session keys, and races a takeover of 4 ms. |
| A `no_mangle` function named `_exit` | The Python and C libraries would export it, and a static C library would clash with it. |
| **A weak symbol in assembly that jumps to the hook** | Chosen. It binds in an executable, also for libraries that are loaded later, and stays private in a shared library. |

A thread that a handler started is not known to belong to it. Its crash or exit blames the turns that go on running, as
one that waits for it does. We first held such a thread only while some turn ran. That missed the turn which returns at
once: its entry waits up to three ticks for company, dies with the process, and the next leader runs it again. So the
thread is now held for half a second whenever a node runs.

Memory that such threads take was held against nobody. It is now held against every long turn, once it is more than
is left, unless the runtime's other threads had most of the page faults. That can fail an innocent turn beside the guilty
one. The other course loses the next node too.

## Result

Three nodes on one busy machine took 14 poisoned messages, a poisoned timer and a turn that ate memory, beside a stop
every 5 ms. All 1,200 stops were delivered, and only the last of those faults stopped a node.

## Decoders

postcard has no limit on depth. Wrapping every serde visitor to count levels is some hundred lines. But each level reads
at least a byte, so the byte source compares the stack pointer with a floor instead. The limit is therefore in bytes of
stack, and differs between builds. States get three times as much as messages, so that all that 0.3.0 could read still opens.
