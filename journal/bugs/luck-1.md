# luck-1: a node that started held up every other node and client of its process

Status: fixed

Found by running the tests on real sockets again and again beside compilers (a model). In most such runs some of `client::*` in `crates/tidegate/tests/api` failed: no node answered for 5 s, or a message with 10 s expired. The same can happen to any program that starts several nodes.

Cause: each node has the kernel gather 26 MB of its heap into huge pages as it starts. For each page the kernel takes the lock on the process's memory map, and waits for other processors. Every thread that maps memory or starts a thread queues for that lock. With some 60 nodes starting, `/proc/PID/task/*/wchan` showed up to 25 I/O threads in that queue, for over 10 s.

A wrong guess: that the simulated tests in the same program took the cores. The tests failed without them too.

Fix: only the first node of a process does it.

Test: `crashes::only_the_first_node_of_a_process_gathers_huge_pages` in `crates/node/tests/cluster`.

Cost: further nodes in one process keep small pages, which took about 5% more processor time when [it was measured](../tick.md). `up` and the drills have one node in each process.
