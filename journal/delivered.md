# What "delivered" means

## The problem

The goal is exactly-once delivery before a deadline, or a miss report within a bound. Taken literally
that cannot be built. A sender that hears nothing cannot tell a lost message from a lost receipt, and a process
can be paused between reading its clock and running a handler. Each word needed a meaning that survives both.

## Options

| "delivered" means | why not |
|---|---|
| the message reached the target's mailbox in time | A crane that lifts a second later has still collided. |
| the handler *started* in time | A pause inside the handler makes it late without a trace. |
| the handler ran in time on some node | After a takeover it runs again, and both runs have had effects. |
| **the handler ran wholly inside its window, and the record of that turn is committed** | Chosen. |

The last one costs something real: a handler's sends leave only after a commit, so each hop between actors is a
round of replication. It buys everything else. A turn that is late, panics, belongs to a deposed leader or to an
aborted group is simply not logged, or is undone, and nobody can have seen it.

## Shipping state against replaying inputs

The leader alone runs handlers, and logs the change to the serialized state with the sends. Replaying inputs on
the followers would spend the peak's 1.8 cores of handler work three times, need deterministic handlers, hand a
poisonous message to all three nodes, and give no way to undo a turn that ended late, since the followers would
end at other times. The last point decided it. **Replay was not built**, so there is no measurement of it.

## A fifth outcome

`Unconfirmed` is the honest answer of a sender that is cut off: in time or not at all, and it can no longer start.
It is given 30 ms after the deadline, which leaves 20 ms of the bound for logging it and running the actor.

Wrong guesses:

- We started a new leader's review of its inherited sends at its first commit. In a storm of short terms that
  commit never came, and reports were late by up to 70 ms. The review now starts with the term.
- An actor's report on a group was its first member's, error bar included. An outside check found members that
  ended 0.3 ms outside that bar. The bar is now the group's window.
- A turn still running at its deadline was always called `HandlerFailed`. On a stalled node that blamed handlers
  that cannot fail. It is now `Expired`, unless the turn ran alone and the node itself was on time.

## Receipts that a dead leader owed

A sender repeats a message until it is accepted, and after that asks only when the deadline has passed. So if a leader died
between a commit and its receipt, a client heard `Delivered` only at the deadline, which can be hours away. No promise was
broken, which is why no drill showed it.

A client that learns of a new leader now asks it about all that is accepted and has no outcome (4289186). That is one frame for
each such stream, once for each change of leader. Asking at intervals would cost packets all the time, and a new leader cannot
know which receipts had left. Shards do not ask, so an actor's report of success can still wait for the deadline. So does a
receipt that is simply lost, and any beyond a stream's first 4,096.

## Streams, not channels

Order is promised for each sender and target: 18 million pairs at the peak. State for each would dwarf the
actors. So everything from one shard to another at one priority is one numbered stream, taken strictly in order,
and a message names only its predecessors on *other* streams that are not yet known to have arrived. A receipt is
then a few runs of numbers, and an idle pair has no state. The price is that one lost packet holds up its stream
for a retransmission; safety frames carry their unanswered predecessors so that it does not hold up a stop.

Messages with deadlines over 10 s have streams of their own, or one held for an hour would keep every later
outcome in memory.
