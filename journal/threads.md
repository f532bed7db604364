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

Holding a datagram at its sender costs a timer wake-up each. Stamping it with a due time changes the wire format, and fails between hosts. So the receiver holds it, counting from the kernel's time of arrival. On the lazy lane that is free. An urgent datagram wakes its receiver twice, on arrival and when due, so a drill overstated what stops cost. Urgent lanes are [now delayed at the sender](wake-ups-and-profiles.md#what-gateways-cost).

## Real-time priority, read against sched(7)

- The first form restored the thread's old attributes, which clears the reset-on-fork flag. Only `CAP_SYS_NICE` may do that, while `RLIMIT_RTPRIO` is enough to be raised. Such a process would have stayed real-time for good, a spinning handler included. Lowering now keeps the flag.
- A stop raised the I/O thread even while that spun in a handler, and so above the standby that should replace it. The standby is now raised one step higher, and a takeover lowers the old thread at once. Keeping the standby real-time always would save four system calls a stop, but it must come down as it takes over, and the spinner would then pass it again.

## Real-time priority and disks that need threads

On machines whose data was on a loop device, with four nodes on four cores, 34% to 53% of stops were on time. With no
thread raised it was 90% to 99%. On tmpfs or a plain disk it was 99% with raising.

We first suspected the log's thread, which stays raised. To find out, four nodes ran on three cores with their data on a loop
device, and a scheduler trace charged each moment that a kernel thread waited to whoever held its core. Two runs of 3 s each,
on a machine that was also building:

| raised | kernel threads' wait, p99 | behind the I/O threads | behind the logs' threads | stops on time, of 636 |
|---|---|---|---|---|
| all | 1.28, 1.29 ms | 338, 582 ms | 57, 104 ms | 628, 626 |
| all but the log's | 0.84, 0.53 ms | 250, 203 ms | 17, 16 ms | 628, 636 |
| all but the I/O thread | 0.19, 0.13 ms | 26, 20 ms | 40, 41 ms | 623, 610 |
| none | 0.22, 0.08 ms | 41, 8 ms | 22, 16 ms | 633, 636 |

It is the I/O thread. It does all its ordinary work while raised, and a stop that waits for its sync keeps it so.
The collapse itself did not reproduce here, since the loop's worker could flee to 29 other cores. On two full cores
raising even won, in one pair: 616 stops against 453.

| option | why not |
|---|---|
| Raise only for the stop's own work | A cycle mixes both, and each change is a system call. |
| Let each node try both, and keep the faster | The harm falls on its neighbours, so each would keep raising. |
| Never raise | It is what keeps stops on time on a full machine with a plain disk. |
| **Raise nothing where syncs pass through threads** | Chosen. It is read from sysfs at the start, and matches every measurement on separate machines. |

Its price is that a full machine with such a disk has no protection. It also takes every mapped device for threaded, though a linear one is not.

The watcher used to raise for any datagram on the safety port. It has no keys, so it now peeks at the session's number.

## A node that is slow, not dead

With handlers 100 times slower, a node's heartbeats stayed on time, and every stop failed while it led. Followers cannot
see that, so the node stands aside by itself: 1 of 252 stops then failed in the simulator, and 3 on real processes.
It counts slow turns against others, since preemption makes single ones slow. A program whose budgets are simply wrong
makes every node slow, and all shards would pile up on the last one to notice. So followers say when they are reluctant, and then shards go home.
