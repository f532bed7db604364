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
| [Packed frames](../crates/base/src/wire/packed.rs), from 24 messages in a row | Coding eleven numbers, and an allocation at the receiver. A record has 15 bytes beside its payload. |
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

Two tests outside those suites failed once runs had landed. A client whose stream was full listed it for the present instant, and so spun. And a broadcast's letters, which share a payload, were packed one to a frame, so that each permit woke the sender again. A full stream now lingers as any other, and shared payloads are not packed.

**All of that missed a broken promise.** An independent check of real nodes' records found two messages of one sender to one actor that ran in the wrong order, about once in 2.5 million pairs. A tail that was empty stayed marked as indexed while flights joined its stream. The next append then moved the index past those flights, so a message of another priority named no predecessor. A stop could have passed its sender's message the same way. 3ce47e37 mends it, with a test. The swarm above never made that sequence, so other faults may hide where a tail and flights take turns.

## Figures

All are from `bench/bare`: 56 bytes to 4,260 counters of 256 bytes, due in 20 ms, on three nodes over loopback, with logs on a tmpfs. The host was shared, with 32 AMD Zen 3 threads. Builds had no LTO unless it says so, runs took 3 s, and cores count nodes and clients together. Every run's check of outcomes and counters passed. The host's speed differed much between sittings, so compare only within a row.

| step | offered a second | on time | for each core |
|---|---|---|---|
| Runs at the receiver alone | 1,000,000 | all | 598,000 |
| | 2,000,000 | collapsed | |
| With the tail, and refusing by the stretch | 1,000,000 | all | 617,000 |
| | 2,000,000 | all | 678,000 |
| | 3,000,000 | 99.92%, 99.99% | 856,000, 864,000 |
| | 3,000,000, in two slower sittings | 58 to 99% | 403,000 to 784,000 |
| Lingering for a quarter, and not a sixth | 2,000,000 | all | 775,000, from 678,000 |
| Equal priorities stay in their runs, `mixed=10` | 1,500,000 | 99.1 to 100%, from 92 to 96% | 502,000 to 521,000, from 380,000 |
| A shut stream's frames refused whole | 5,000,000 | 4,300,000, from 3,490,000 | |
| Handlers that send, `relays=20` | 2,000,000 | all | 629,000 |

Beside 2,000,000 a second, all 750 stops were in time, with a median of 0.9 ms and a slowest of 4.2. A cold cluster that is offered 3,000,000 at once refuses about a tenth of a second of them, before the measured stretch.

The last sitting alternated the code before runs (69bb1a2a) with the finished code (66f88578), three times. In the third round the host kept the finished code's threads waiting for 5 s in all, against 0.05 in the others.

| build | offered a second | clients | on time, by round | thousands for each core |
|---|---|---|---|---|
| Before, no LTO | 500,000 | 1 | 99.9% or more | 239, 242, 225 |
| After, fat LTO | 500,000 | 1 | all | 486, 515, 442 |
| After, no LTO | 3,000,000 | 3 | 99.6%, 98.6%, 91.1% | 691, 645, 544 |
| After, fat LTO | 3,000,000 | 3 | 99.2%, 99.89%, 97.2% | 758, 728, 642 |
| After, fat LTO | 3,000,000 | 2 | 99.99%, all, 92.4% | 837, 781, 643 |

| `bench/cost.py`, before and after | instructions | allocations | datagrams |
|---|---|---|---|
| `plain` | 12,798 to 5,308 | 3.2 to 0.1 | 0.093 to 0.078 |
| `peak` | 42,735 to 43,058 | 12.8 to 11.4 | 0.884 to 0.874 |
| `stop` | 225,327 to 227,533 | 91.3 to 91.6 | 6.89 to 6.80 |

So the port's messages, which are hardly ever in runs, pay about 1% more instructions.

## What did not work

- **Runs at the receiver alone collapsed above their rate.** A late message was refused the usual way, which cost more than running it, so a backlog fed itself. The cheapest way out has to be cheaper than the work.
- **Answering a long run at once, and not at the next tick.** The guess was that clients would hold less and stay in their caches. Clients cost 10% less, but nodes a tenth of a core more. At 3,000,000, 99.2 to 99.8% were on time with it, and 99.8 to 99.98% without. Removed.
- **Breaking a run at each message of another priority.** With one message in ten different, 1,500,000 fell to under half on time. Hence the merge by predecessors.

## Limits, and what is next

The aim was 3,000,000 a second with 99.9% on time, and 1,100,000 a core. The first holds only while the host is quiet, and the second is not met. At 3,000,000 the profile is flat again: about 700 ns a message at the nodes, and 460 at the client.

- Of the nodes' share, about 300 ns is the actors' saves, the log and the followers, and 215 the turn with its clock reading and decoding. Copies of cold memory are a tenth of the whole.
- The client still builds a payload, a message and a report for each send. It should encode straight into the tail, and report by range. That is the next step.
- A shard that sends to another still logs each message in an outbox. Only the receiver gains.
- Releases, groups, ids, broadcasts, payloads over 16 KiB and kinds with rules or records never run this way. Nor do handlers of over 20 µs or states of over 4 KiB, nor anything on a node that plans for several workers.
- A handler that fails in a run is tried once more than otherwise, and one that hangs costs one more thread.
- The path of plain messages did not shrink, since it serves streams that are not busy. No mutants were written for runs.
- Only `Session` was measured, and not `Client`, Python or C. Nor were real disks or networks.
