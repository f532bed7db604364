# Runs: a busy stream's messages, straight from their frames

## The problem

Plain messages on three nodes reached 500,000 a second, 246,000 for each core. Aeron Cluster had 565,000 a core on the same kind of load. A profile of `bench/bare` at 500,000 had no centre: no function had over 4%, and a message cost 1.3 µs at its client and 2.2 at the nodes. Each message was allocated three times, had a row in five tables, and shared its actor's save with few others, since a batch has 256 turns.

An unsafe prototype appended messages to a buffer and ran handlers from the frame. It carried 2.9 to 3.0 million a second at 840,000 to 910,000 a core, with a profile-guided build and the send window off. It booked no time, forgot its cursor at a takeover, ignored order with other messages, and dropped handlers' sends.

## Options

| option | |
|---|---|
| A second kind of stream, as in the prototype | Order, fences, epochs, quotas and receipts would each need a second mechanism. [Rejected before](plain-stream-receiving.md#options). |
| Make plain messages cheaper, and keep their way back | That way back admits all of them in one step, at about 2 µs each. With 2,000 in a job, a stop would wait 4 ms for it. |
| Every message as a run of one | The port's frames have under two messages, so a run's fixed cost would be paid for each. Groups, ids, releases and large payloads would all need a packed form. Not built. |
| **A run is a guess, and its messages stay in the intake** | Chosen. It either counts whole, or is forgotten and costs nothing to undo. Admission then goes on in its usual slices. |

The last was rejected for plain messages, for two reasons. A stop would supersede its sender's running messages for nothing: now a stop that names predecessors calls the run off first. And a crash would have no item to blame: now the leader admits the stream up to that message, and blames it as usual.

The log's format did not change. `Op::Answer` already moved a stream's end with one status, and a run's states are in the same entry.
