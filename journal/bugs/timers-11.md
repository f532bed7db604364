# timers-11: handlers that blocked held up the node's own thread

Status: fixed

Found by an independent test of timers and handlers (a model). While 40 actors blocked, half of a neighbour's messages of 20 ms failed. Script: `testing/bugs/timers/blocked-handlers-delay-neighbours.py`.

Cause: each blocking turn was run on the node's thread, by its planned cost, and then kept its worker until it was overdue.

Fix: once a kind has blocked in two actors, its next turns get threads of their own and take no worker.

Test: `hangs::a_kind_that_blocks_in_two_actors_holds_up_no_worker_in_the_rest` in `crates/sim/tests/contract`.

The script then had 4 of 50 messages fail, against 21 to 28, and still two takeovers.

Cost: the first few such turns still hold up their neighbours for some tens of milliseconds, since nothing marks them beforehand.

Second fix: the long waits were patience with a thread that may only lack a core. The node can now tell (see [record-8](record-8.md)). A batch that has itself worked or slept for twice its plan plus 2 ms loses the node's thread at once, and its worker if a message behind it could not outlast the patience. After that no message missed, but one cluster in three still had a takeover, since several waits of 4 ms came in a row. So after one, ordinary jobs go to workers for 250 ms. Two clusters in seven still had one: the node's thread took 5 to 7 ms to start the threads for 33 such jobs. It now starts one, and each starts the next (`crates/node/src/workers.rs`). Then 18 clusters in a row had no miss and no takeover.

Found beside it: at the limit on threads, one hung `outcome` or `start` barred those of every actor in the node, as did one hung turn for its whole kind. Threads are now counted by type of actor too, and a handler that holds few has a reserve.

Tests: `hangs::the_first_turns_that_block_make_no_urgent_neighbour_miss`, `hangs::one_hung_hook_bars_no_other_actors_reports_when_blocked_turns_have_their_share_of_threads`, and `testing/bugs/timers/blocked-handlers-delay-neighbours.py --any`.

Cost: a handler that blocks still holds up its neighbours for about 5 ms. One that overruns by a few milliseconds can cost a new thread, and have its batch run again one turn to a job.
