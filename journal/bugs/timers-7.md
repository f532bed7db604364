# timers-7: handlers that blocked used up the threads of one node after another

Status: fixed

Found by an independent test of timers and handlers (a model). One broadcast to 100 actors ended two nodes that could have 64 tasks each. Script: `testing/bugs/timers/blocked-handlers-use-up-threads.py`.

Cause: an overdue job frees its worker, the next takes a new thread, and threads were capped only for each actor and term.

Fix: the node counts its overdue jobs over all shards and terms. Once they take a third of the process's limit, the kinds that block wait for a thread to come back.

Test: `hangs::handlers_that_block_take_only_a_share_of_the_nodes_threads` in `crates/sim/tests/contract`.

Cost: at that share, sound turns of the same kind wait too, and can miss. A node still ends if a thread cannot start for another reason, such as other processes of its user.
