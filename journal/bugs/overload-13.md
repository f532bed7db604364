# overload-13: a flood can outrun its own client, and a flood from actors makes accepted messages miss

Status: open

Found by the project's own benchmarks. These are what [credit](../floods.md) leaves.

- **A client's thread.** It takes about 0.6 µs to encode and refuse a message of 1,000 bytes. `bare homes=1 bytes=1000 rate=2200000` offers more than that allows, so each send is already overdue, and none is on time. Three clients with a million each delivered 96,099 of about 350,000, on four cores that they shared with the nodes. Stops from another client were on time. A next step is to ask for credit before encoding, and to measure with a core for each client.
- **Actors.** When 24 shards flood one slow node in the simulator, it keeps its rate, but 4 to 274 accepted messages missed in 2 s, over several forms of the window. That was not traced.
- **Kinds.** Credit holds back a stream whatever its messages are. A rare kind that shares a stream with a flood is spared only if its sender has nothing else unanswered.

There is no test.
