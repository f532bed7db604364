# pauses-1: a test's paused node answered

Status: fixed

Found by a model that ran the tests, in 1 of 15 runs of `a_node_that_missed_both_steps_of_the_rules_catches_up`. `apply` did not say "No word from node-0".

Cause: by reading, it leaves that out only if the node has answered, and the node was paused or dead. Crowding was the first guess, but 48 of 48 runs passed, eight at a time on two cores. Linux sends `SIGCONT` to a whole process group if that loses its shell while any member is paused. A test that was started in the background, from a shell that ended during the pause, failed at that very line in 1 of 1 runs. The first failure's shell is not on record, so that this was its cause is inferred.

Fix: the tests give each node a process group of its own, and a pipe that ends it with them. That run then passed.

Cost: none.
