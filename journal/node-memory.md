# What a node's memory holds

## The problem

On 200 hosts the largest node took 181 MB at the peak, and the limit is 170. All grew steadily for the whole 310 s: the least busy from 81 to 127 MB, and the median from 87 to 139. That looked like a leak.

## It is not a leak

A temporary allocator noted the stack of one allocation in each 64 KiB. After 190 s of one zone of `peak-equipment`, the ten nodes each had **10 to 13 MiB in use**, in 83 to 98 MB of resident heap:

| held by | MB, the mean |
|---|--:|
| the log's entries, and other payloads | 4.9 |
| the sockets' buffers | 3.2 |
| the history | 0.8 |
| all else | about 3 |

Another 34 MB of a node's figure are the program's own code, which its processes share.

The page map and the bytes of a running node showed where the rest is. mimalloc gives each thread a page of 64 KiB for each size that it has asked for, and a node has 27 threads. A fresh page costs only what is touched, but one in memory that has been used before is resident whole. About 250 such pages each held under 4 KiB, and lay in the huge pages that had been made ready for the I/O thread. The same happens to pages of 512 KiB, for blocks of over 10 KiB. So a node grows as its pages land on used memory, until all have.

## Options

Three nodes with the peak's load each, for 170 s, side by side on three cores. One run each.

| | largest node, MB | |
|---|--:|---|
| as it was | 111 | |
| blocks of 10 to 512 KiB rounded up to a power of two | 104 | Not taken: states of mixed sizes could take a third more, and pass their bound. |
| blocks over 16 KiB from the C library | 104 | Not taken: a background thread that frees one holds a lock that the I/O thread needs. |
| no pages of 4 MiB | 108 | |
| both of the roundings | 106 | |

Giving free pages back sooner was not tried, since the I/O thread would then take their faults.

**Chosen:** a thread's first 16 blocks of each size are taken from four sizes only, so a quiet thread has four pages and not fifteen. What is made ready for the I/O thread is halved with it, to 10 MiB. The two were not measured apart.

## Results

| largest node, MB | 3b62c6db | with both, and other work |
|---|--:|--:|
| one zone of `peak-equipment`, at its start | 90 | 78 |
| after 190 s | 121 | 109 |

The two ran side by side on three cores beside a build, and both were overloaded. The later carried 4,890 messages a second and the earlier 7,879, with 75% and 79% of stops. So **this shows neither that the node is no slower, nor what it takes at the peak.** On 32 quiet cores, 200 nodes at a twentieth of the load took 7.9 cores, where an earlier build took 8.1, and had every stop on time.

12 MB less would just meet the limit. The growth itself is not cured: it is in the pages of 512 KiB. Next: one allocator heap for all of a node's quiet threads, or a pool for the log's entries.


Four runs of 8 s, in turn on four cores, then carried the zone's whole load with every stop on time. 3b62c6db took 96 MB, and 1.29 and 1.33 cores. The later build took 83 MB, and 1.31 and 1.09 cores.

On [200 machines](where-the-time-goes.md#5e8e785c) the gain did not show: the largest node took 182 MB, against 181 before, on hosts that stalled twice as much.
