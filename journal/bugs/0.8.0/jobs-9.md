# jobs-9: `--latest` left out records of an actor with over 16 topics

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. A display that had been away for 13 s showed four of 20 lanes as free for good.

Cause: a reader that was behind got only the state's table of latest records, which has 16 for each actor.

Fix: for an actor whose table is full, the files and the ring are searched too. An actor's latest records still end when it retires, as the manual says. See [the decisions](../../topics-lose-nothing.md).

Cost: such a reader waits for a search of its topics' files, and gets a latest record for each 8 MiB of them.

Tests: `the_latest_of_each_topic_is_given_however_many_its_actor_has`.
