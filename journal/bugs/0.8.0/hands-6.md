# hands-6: a node that caught up with `apply` detached the healthy gateways of the added machines

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. One node of three was paused while `apply` added 30 machines, whose gateways then attached. When the node woke and took the layout, 2 to 5 of them were detached, which counts as a crash.

Cause: a node resolves the names in each client's grant once. After the cluster has grown it does so again for four clients a tick, since each may take a look at every actor. Meanwhile an outdated permit lacked the new endpoint, and the replica answered that gateway's call with `Detached`. A button's permit would likewise have lacked its set's new members.

Fix: a client's permit is renewed as soon as the node hears from or of that client, before anything is judged. The four a tick remain for clients that are silent.

That showed a race that the slow renewal had hidden. A button that had yet to hear of a move sent its set's stop to the leaver too, which was then `forbidden`, and `no_stop_of_either_set_fails_during_a_move_and_a_retirement` failed. So a renewed permit may still stop such a leaver for 10 s.

Cost: after an addition, the renewals of clients that talk all the time fall within a few ticks. That was not timed.

Test: `testing/bugs/run.py hands-6`.
