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

## What was built

| part | what it replaces for each message |
|---|---|
| [Packed frames](../crates/proto/src/wire/packed.rs), from 24 messages in a row | Coding eleven numbers, and an allocation at the receiver. A record has 15 bytes beside its payload. |
| [The run](../crates/proto/src/leader/execute/runs.rs) | Vetting, a claim, two records and one of two clock readings. An actor is vetted and saved once for up to 4,096 turns, where a batch has 256. |
| Outcomes by the chunk | A row that three replicas each pushed and popped. Whole chunks of 64 equal rows now share one allocation. |
| [The tail](../crates/proto/src/stream/outflow/tail.rs) | A client's flight of 128 bytes, and a payload that lived for 10 to 20 ms. |
| Lingering | A stream that sends 64 at once waits for a fifth of their time, and not for a sixteenth of a tick. |
| Refusing by the stretch | A refusal that cost ten times a turn. |

A turn that sends or sets a timer gets the usual record on the spot, and is compiled by the usual code. Predecessors on other tracks are in the records, and one run merges a party's streams by them. So mixed priorities keep their order without leaving the run.

The receiver does not care who sent a frame, so busy streams between shards run the same way. Their senders still log each message in an outbox.

## How it was checked

`crates/sim/tests/contract/runs.rs` has actors whose states are chains of tries, since a puppet's state soon outgrows a run. Its swarm sends uneven bursts from two clients, with failures, hangs, stops and releases among them, and strikes nodes while jobs are out. In 150 seeds, 860,981 of 1,787,541 turns ran in runs, 524 faults came during jobs, and no promise was broken. The terminal's swarm has few bursts: 120 seeds passed, with 1,668 of 942,528 messages in runs.

So the other tests were also run once with every frame packed, a stream busy from two messages, and handlers of up to 300 µs allowed in runs. All 78 of `synchronizers` passed, and 721 of 741 contract tests. None of the 20 broke a promise. Eleven found one bug: a leader asked for step after step while a plain job was out and a run waited. Eight count tries, threads or plain turns, or expect the reason that a lone turn gets. One counts an idle node's wake-ups.
