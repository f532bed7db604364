# strain-8: a shortage of processors refuses an actor's replies to another actor

Status: fixed

Found by an outside test under stress (a model), on real processes. Over 720 of 800 replies to an actor were refused as `overloaded`, and none of 800 to a client. The manual says that replies never are.

Cause: the exception went by the sort of the target, and not by whether the message is a reply.

Fix: what a turn sends to the sender of its message counts as a reply, unless that is the actor itself. The replying node no longer sheds it.

Test: `floods::a_node_that_is_short_of_time_sends_every_reply_to_an_actor` in `crates/sim/tests/contract`. Without the fix 324 are refused. In one run each of the case that found it, 0.6.0 refused 747 of 800, and now none is.

Cost: two actors that keep answering each other are no longer slowed at the sender.

## At the node that asked

Until 0.9.0 that node still refused normal and bulk replies when it was short, like all that arrives. A short link's limit on logged bytes refused replies too.

Such replies now have streams of their own, which no shortage refuses. A mark in each message was rejected: pauses, throttles and packed frames all go by stream, so the refusal of a neighbour would still have held a reply back. A reply counts against a short link's limit, but is not refused by it. It still needs a worker's time and memory, and heavy loss still limits bulk.

Cost: up to eight more streams between two shards. A reply shares no frame with its shard's other messages.

Test: `floods::a_node_that_is_short_of_time_takes_every_reply_to_its_actors`.
