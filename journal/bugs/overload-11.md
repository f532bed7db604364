# overload-11: under an overload of large turns a node passes its memory bound by 40%

Status: fixed

Found by an independent test of overload (a model). Lines of code below are those of 27bd9fb.

- Promised: 3 x state + 500 MB. Kind: broken promise; on a machine sized as documented, the kernel would kill the node (not tried).
- It takes: no fault. 24 actors rewrite 3.9 MB a turn, as declared, and five times too much is offered, with tiny payloads.
- Seen: 1,031 to 1,107 MB of anonymous memory against 781, in 4 of 4 runs, two of them with a paused follower. Without the fault all three nodes pass it. It levels off, and fell to 300 MB when the nodes had run for 60 s. The control peaks at 412 MB. In the same runs about a tenth of the accepted turns missed, with three nodes busy on seven cores.
- Likely cause (read, not traced): the watch that gives memory back near the limit (crates/node/src/trimming.rs:40-44) only calls `malloc_trim` (sys/heap.rs:25-30). That does nothing for `tidegate::Heap`, which the tutorial installs. It keeps freed pages, and collects once a minute whatever the size (crates/tidegate/src/heap/mod.rs:14-33), which is when the fall came.

The likely cause was the cause. Fix: `prepare_process` tells the watch how `Heap` gives its pages back, and the watch does that too.

Tests: `crates/tidegate/tests/heap.rs`, and `testing/bugs/overload/memory-past-bound.py --no-fault`, which peaked at 671 MB with the fix.

Cost: past 2.5 times its state plus 200 MiB, a node gives pages back and faults them in again.
