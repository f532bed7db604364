# Threads

## The problem

Two hundred node processes share 32 cores, and each handles only about ten messages a tick. At that size a wake-up can cost more than the work that it is for. Yet a handler may hang, a planner may fill both cores of a small machine, and neither may hold up a stop.

All runs below were made on a 32-core AMD EPYC virtual machine that was building other code at the same time (load 30 to 75), with data on tmpfs. They compare options. They are not the product's figures, and differences of a few percent are noise.

## Where jobs run

- **On workers alone** (commit 67390fc). Each job costs a wake-up of the worker and one of the I/O thread.
- **Short jobs on the I/O thread.** A cycle runs up to 300 µs of them itself. It puts the node's state down meanwhile, and a standby thread on a timerfd picks it up if a job has not returned after 0.7 to 1.7 ms. That costs two `timerfd_settime` calls in a cycle with jobs, 0.6% of the I/O thread's time in a profile.

Twenty nodes, 5 s a run. *Calm* is `two-zones` with only its position, proximity and route traffic.

| variant | calm: cores | calm: cycles | calm: I/O calls | two-zones: cores | two-zones: stops on time, of 530 |
|---|---|---|---|---|---|
| short jobs on the I/O thread | 2.77 | 30,269 | 88,118 | 5.01, 4.87 | 530, 527 |
| workers alone | 3.29 | 60,073 | 160,163 | 6.26, 5.38 | 530, 496 |
| as the first, but a lazy sync wakes the thread | 2.86 | 53,062 | 142,962 | 5.12, 4.68 | 530, 530 |
| as the first, with the default scheduler slice | | | | 4.89, 4.51 | 528, 529 |
| as the first, with mimalloc | 2.70 | 29,777 | 85,002 | 4.81, 4.61 | 530, 530 |

An earlier round of the calm runs is left out of the table: in three of its four runs the machine's load caused takeovers and late messages.

Short jobs stay on the I/O thread: half the cycles, and 10 to 20% less CPU. One pair of runs points the other way. On `plain`, while the cluster was overloaded and refused most messages, workers alone delivered 137,000 a second on 3.8 cores against 53,000 on 2.6. That was not repeated or explained.

(Since tick.md the limit is 800 µs, and a tick waits for its sync.) A lazy sync did not wake the thread. It saved 43% of the cycles, but less CPU than expected, and no change in latency showed (median 26.5 ms against 26.8 ms).

## Who gets the core

A throwaway probe: two spinning threads on two cores, beside one that sleeps and then works for 150 µs. The figure is how late it woke at the 99.9th percentile, in three runs of 6,000 wake-ups.

| spinners | sleeper | late by |
|---|---|---|
| default | default | 3.9, 3.9, 3.9 ms |
| default | 300 µs slice | 0.19, 3.5, 3.6 ms |
| nice 5 | default | 0.10, 0.11, 0.14 ms |
| nice 10 | default | 0.16, 0.16, 6.7 ms |
| nice 5, `SCHED_BATCH` | 300 µs slice | 0.15, 0.15, 0.16 ms |

Background jobs run at nice 5 under `SCHED_BATCH`, and the I/O thread and urgent workers ask for the short slice. The guess was that the slice would do most of the work. Niceness does. The slice stays because it is the only lever between processes that needs no privilege, but its gain is not proved. Nothing asks for a raised priority: with `sched_autogroup`, niceness counts only within a session, and nice -15 did nothing for a drill that competed with other sessions.

A thread cannot win its rank back, so one whose job has run for 100 ms is demoted and ends with that job.

## The allocator

With transparent huge pages, mimalloc spent 19% of an overloaded drill's CPU clearing pages, and in a calmer one the largest node took 88 MB against 37 MB under glibc. Without them it used 3 to 5% less CPU than glibc in all three pairs above, for about 5 MB more. The binary uses it with `no_thp`.

## Waiting

One `ppoll` a cycle. The set of sockets changes from cycle to cycle, since the lazy one is watched only before a sleep longer than a tick or after a large read. With epoll each change would be a system call. A quiet cycle is three calls: wait, read the lazy lane, send.

## Injected delay

Holding a datagram at its sender costs a timer wake-up each. Stamping it with a due time changes the wire format, and fails between hosts. So the receiver holds it, counting from the kernel's time of arrival. On the lazy lane that is free. An urgent datagram wakes its receiver twice, on arrival and when due, so a drill overstates what stops cost.

## Real-time priority, read against sched(7)

- The first form restored the thread's old attributes, which clears the reset-on-fork flag. Only `CAP_SYS_NICE` may do that, while `RLIMIT_RTPRIO` is enough to be raised. Such a process would have stayed real-time for good, a spinning handler included. Lowering now keeps the flag.
- A stop raised the I/O thread even while that spun in a handler, and so above the standby that should replace it. The standby is now raised one step higher, and a takeover lowers the old thread at once. Keeping the standby real-time always would save four system calls a stop, but it must come down as it takes over, and the spinner would then pass it again.
