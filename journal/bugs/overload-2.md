# overload-2: a stop behind its own sender's backlog never ran

Status: fixed

An independent test of overload (a model) found it, with `testing/bugs/overload/stop-behind-own-backlog.py`. Behind 50,000 messages, 9 of 10 stops were missed.

The leader logged a miss for each superseded message before it began the stop's turn, which took longer than the deadline. Now a step logs at most 256 such misses ahead of its stops. Beyond that it logs one fence for each stream, runs the stop, and logs the misses in slices. The fences keep the messages from starting under any later leader.

The test is `slices::a_stop_supersedes_its_senders_backlog_in_slices_and_nothing_that_follows_it`. The misses are reported a little later, and their time stays booked until then.
