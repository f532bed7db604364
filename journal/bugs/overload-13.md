# overload-13: a flood can outrun its own client, and a flood from actors halves a node's rate

Status: partly fixed

Found by the project's own benchmarks. These are what [credit and the cheaper refusals](../floods.md#the-senders-side) leave. Three clients that offer ten times a node's capacity get all of it, and every stop.

- **One client's thread.** To send a node's capacity in messages of 1,000 bytes takes it about a core. `bare homes=1 bytes=1000 rate=5000000 try=1` delivered 209,000 a second of about 450,000. `send` must encode what it refuses, to give it back. At 3.5 million it delivered 11,000 from a session, and none from a thread. Stops from another client were on time. Python and C have no `try_send`.
- **Actors.** When 24 shards flood one slow node in the simulator, their windows swing together. It delivers all of 50,000 a second. [A shorter wait and gentler cuts](../floods.md#shards-windows-again) give 44,000 of 100,000 and 38,000 of 250,000, but only 28,000 of 500,000, and the first moments of the last two make reports late. `a_node_that_the_actors_of_many_shards_flood_keeps_its_rate_and_misses_nothing_that_it_has_accepted` tests the first.
- **Kinds.** Credit holds back a stream whatever its messages are. A rare kind that shares a stream with a flood is spared only if its sender has nothing else unanswered.

There is no test of what is left.
