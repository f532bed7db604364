# backlogs-2: a few hundred sleeping handlers end all stops, on all three nodes

Status: fixed

Found by an independent test of backlogs (a model). Lines of code below are those of 27bd9fb.

- Promised: a hung handler costs no neighbour's stop. Kind: hang, which lasted until each run ended.
- Takes: no fault of a node. 500 planners each get a bulk message with 10 minutes, whose handler blocks and uses no processor.
- Saw: nothing for about 23 s, while the node gains ten threads a second. From about 200 threads on, stops to cranes in other shards fail, in the end half or all of them: 1,181 of 6,400, 1,338, 3,186 and 3,532 of 8,000, and 8,562 of 14,000. The successors run the same messages, and go the same way. Some stops are reported `Missed(HandlerFailed)`, up to 455. Control, handlers that return: 0 of 8,000, twice. 150 planners: 0 of 8,000 in 40 s.
- Cause: every 5 ms the node's own thread weighs each job that has run for 5 ms (crates/node/src/crashed_turns.rs:134). Each weighing reads `/proc/self/stat` (:179), which the kernel sums over all threads. Once the process has grown by 8 MiB since the job began, it also reads `/proc/meminfo` and the control groups' files (:181), and takes a census with one file for each thread (:188). `weighed_at` is set before the pass (:125), so a pass of over 5 ms runs in every cycle. The thread was at 99% of a core, and `strace` showed it opening these files.

Fix: the node's own thread asks the kernel nothing about jobs. A lookout thread weighs them (`crates/node/src/crashed_turns.rs`, `scales.rs`). All jobs share one reading of the process and at most one census, a job's own thread is read only when memory is short, and the lookout rests three times as long as a weighing took.

Tests: `crashes::the_nodes_own_thread_asks_the_kernel_nothing_about_each_handler_that_hangs` in `crates/node/tests/cluster`, and `testing/bugs/backlogs/hung-planners-fail-stops.py`, which had 0 of 8,000 stops fail with 760 threads in a node.

Cost: one more thread. It wakes every 2 ms while a worker has a job, and every 5 ms while only hung ones are out.
