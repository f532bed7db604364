# vault-4: a move that was cancelled, and reported as missed, drove the machine after a restore

Status: fixed

An outside test found it, in 4 of 4 runs. Two moves of one sender waited when the backup was taken, and a stop then cancelled the second. After the restore, the release and the resume, that move ran. A move that had been delivered ran twice (2 of 2), and an accepted loss did the same (3 of 3).

**Cause.** A restored shard asked each sender how old its waiting messages were, as after a power cut. The sender answered for every message that it still kept, also for one with an outcome behind one without. A shard with a surviving clock did not even ask, and ran all that waited.

**Fix.** A shard that starts with a known loss gives up its time, whatever clock has survived, and asks nobody about a message from before its last loss. So each is `Missed(TimeLost)`. For a loss that the shard cannot see, a sender gives no time for a message whose outcome it has.

**Cost.** After an accepted loss, timers start their wait again and timed permits are stale, as they were after a restore.

**Test.** `no_message_that_waited_before_a_loss_runs_after_it` and `a_sender_revives_no_message_whose_outcome_it_has_though_the_loss_is_hidden`, in `turns/restarts.rs`.
