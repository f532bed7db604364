# jobs-2: expired topics kept their places, so a topic lost its retention

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. With 127 topics expired and 131 in use, a reader got 0 of 200 moves that were to be kept for a day.

Cause: an empty topic was forgotten only at its last drop, and only if the shard then had over 128.

Fix: a new topic takes the place of the one that has been empty for longest. A topic that a `retain` names in full needs no place. See [the decisions](../../topics-lose-nothing.md).

Cost: a look at the shard's topics for each new name.

Tests: `expired_topics_make_way_and_their_readers_are_still_told`.
