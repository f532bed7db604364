# timers-11: handlers that blocked held up the node's own thread

Status: partly fixed

Found by an independent test of timers and handlers (a model). While 40 actors blocked, half of a neighbour's messages of 20 ms failed. Script: `testing/bugs/timers/blocked-handlers-delay-neighbours.py`.

Cause: each blocking turn was run on the node's thread, by its planned cost, and then kept its worker until it was overdue.

Fix: once a kind has blocked in two actors, its next turns get threads of their own and take no worker.

Test: `hangs::a_kind_that_blocks_in_two_actors_holds_up_no_worker_in_the_rest` in `crates/sim/tests/contract`.

The script then had 4 of 50 messages fail, against 21 to 28, and still two takeovers.

Cost: the first few such turns still hold up their neighbours for some tens of milliseconds, since nothing marks them beforehand.

What is left has a test that is expected to fail: `testing/bugs/timers/blocked-handlers-delay-neighbours.py --any`.
