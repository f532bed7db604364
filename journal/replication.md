# Replication and takeover

## The problem

A stop has 20 ms, and the replicated peer that was measured needs 4 to 9 s to replace a leader. Nearly all of that
is waiting to be *sure* that the leader is gone. Also, a node may come back with an old disk that looks fine.

## Options

| option | why not |
|---|---|
| raft-rs, openraft | Voters refuse during a lease, and a node with an empty or old disk votes at once. |
| omnipaxos | Can elect at once, but trusts whatever its disk says. |
| two leaders that both run every stop | A message would have two turns. |
| **our own, with no lease** | Chosen. Nothing counts without a quorum, so a wrong suspicion costs only packets. |

## Decisions

- **Votes are not synced.** No restarted replica is trusted anyway: it must hear from both others first. So a vote
  need not survive a crash, and a takeover is one round trip. Only the *epoch*, which an election of all three
  opens, is synced. The model check (model-check.md) found no counterexample, and one when any rule is removed.
- **A term belongs to one rank**, as in Paxos, so votes cannot split, and the candidate promises last, so a bid that
  finds no taker disturbs nobody. A hand-over is just a vote that nobody asked for.
- **Replicas vouch straight to the sender.** Any two that have synced a stop's outcome in one term prove its
  commit. That takes the leader out of the way back, and saves a hop.
- **State follows the log, not the commit**, with a journal to undo it. The other ways were a second copy of the
  state (a clone of 50,000 messages at each takeover) or a rebuild from the last snapshot (for each deposed leader).
- **Takeover after 4 ms** without a record, or 16 ms without a commit. At 8 ms the second timer was close to a healthy
  commit's time on virtual machines, and 20 of them saw 111 takeovers in 15 s with no fault. [takeover.md](takeover.md) sweeps the
  first delay and the number of paths.

## Shipping state, or running each turn again

A leader logs the bytes of an actor's state that changed, and what the turn sent. It could log the turn's input
instead, and let each follower run the handler.

0d4bc31 is a prototype of that, switched on by `TIDEGATE_RERUN`, and kind to it: followers never save a state or keep
what a turn sends. It cannot survive a takeover. Three alternating runs of 3 s, on real processes and tmpfs:

| scenario | log | cores | MB sent | stop p99, ms |
|---|---|---|---|---|
| `two-zones`, handlers of 1 to 10 µs | **state** | 5.15, 4.93, 4.87 | 123, 123, 123 | 3.4, 3.6, 3.4 |
| | inputs | 5.86, 5.32, 5.26 | 114, 113, 113 | 5.3, 4.9, 4.9 |
| `plain` at 250,000 a second, empty handlers | **state** | 2.12, 1.93, 2.17 | 102, 102, 102 | |
| | inputs | 2.41, 2.31, 2.70 | 216, 215, 214 | |

Inputs cost 8 to 24% more CPU, since a handler runs three times, and the drill's handlers also write a record. They
save 8% of the bytes where actors do the sending, and double them where a hot actor's many turns share one change of
state. Stops suffer, because the prototype's followers run handlers on the node's own thread. State stays. It also
lets a handler read a clock, draw a random number or change between versions, which running it again would forbid.
Large states were not measured: the prototype's leader still saves and compares them.

## Fixed triples, or spread replicas

With triples a node replicates with two peers, so a packet carries more. On a ring it has four. f60019a, with
`TIDEGATE_SPREAD`, also gives a node's two shards different followers, so that two nodes share its work when it fails.

`two-zones` without `zipf`, for 3 s. The first column is from the simulator, with no fault. The others are from real
processes, with one node dead.

| placement | datagrams a message | with one dead | cores | busiest node ÷ median |
|---|---|---|---|---|
| **triples** | 1.19 | 1.13, 1.13, 1.13 | 5.21, 4.75, 5.07 | 1.30, 1.09, 1.28 |
| ring | 1.26 | 1.19, 1.20 | 5.28, 5.01 | 1.28, 1.29 |
| spread | 1.32 | 1.25, 1.25 | 5.21, 5.16 | 1.07, 1.10 |

The third runs of ring and spread are left out of the table. They failed 58 and 126 of 330 stops, with outages of 0.4
and 0.9 s and handlers that ran past their deadlines, which points to a stall of the shared machine. They also had
257 and 6 violations, whose kind was not kept; the same scenario, starved on two cores, gave only late reports. No other
run failed a stop.

Triples stay: 11% fewer packets all the time, against a survivor with 30% more work, not 10%, during a fault. The
guess was that its work would double. But it was already following those shards, and most of a node's cost is waking.
A zone of triples is also less likely to lose a shard to two failures: 12 of its 45 pairs of nodes share one, against
20 on a ring.

## What went wrong

Everything here passed the simulator first, which does not model the protocol's own processor time.

| seen on real processes | cause | after |
|---|---|---|
| two-zones: 0.2% of stops, 10,294 takeovers in 20 s, 8.7 GB sent | A leader that was nudged rewound a follower to its last acknowledgement, which in a new term is 0. Each takeover resent the whole log and caused the next. | 2.4 GB, and 47% on the same loaded machine |
| takeovers went on with no traffic at all | Timeouts were fixed, while every process woke 50 ms late | see strain.md |
| overload: takeovers in a circle among the flooded three | A new leader spent 30 ms on a backlog of 60,000 before its first stop, and was deposed for it | see admission.md |

Found by the simulator or the model check:

- A leader that could send but not hear kept its followers quiet with heartbeats, and then took all their votes.
  It now steps down after eight ticks without an acknowledgement, and a vote that bore no fruit is not repeated.
- A snapshot was taken at the tip and offered once committed. If the only follower left needed that snapshot, the
  shard stood still for ever. Snapshots are now taken at the commit.
- Two replicas with an unsynced epoch answered each other's bids without end.
