# Groups

## The problem

A group must be whole or nothing under any partition, inside a window, over 300 actors on 80 nodes, with no hot spot.

## Options

| option | why not |
|---|---|
| decide, then run | A partition that catches the decision tears the group: some run in the window and some cannot. |
| one coordinator for each synchronizer | A hot spot, and one more thing whose pause stalls everyone. |
| **run provisionally, vote, decide, apply** | Chosen. The decider is one of the members' shards, picked by a hash. |

A shard votes once for all its members, so packets grow with shards.

## The blocking that remains, and a wrong first version

A member that has run must wait for the verdict. In the first version members ran as soon as the window opened. A
scripted test cut the decider's zone off *before* the window, and the others' actors stayed held until the heal. At
the peak, five groups a second each take a quarter of all equipment, so one zone's outage would have frozen the
terminal within seconds.

Now members first say that they are ready, and run only when the decider has just heard from all. That costs one
round trip (in `two-zones`, a group of four now runs a median 7 ms after its release), and leaves a gap of
about two round trips in which a cut can still hold an actor. Stops are never held.

## Overlapping groups

The plan was one agreed order. But there is no common clock to order by, and a random order makes a group wait
for one whose window has not opened. Instead the decider can log a new *round*, which voids all votes and frees the
actors; undone turns cost nothing. A larger group asks a smaller one to give way after 4 ms, and any stall of 16 ms
starts a new round with a random pause. The voting time at first ignored the members' budgets, so a 38 ms handler
could never finish; members now say how long they need.

The rules that keep this safe (what must be committed before each message, how long a verdict is kept) are in
model-check.md. The ready step came later and is not in that model; it only delays turns.

## Messages that wait for a verdict

Admission allowed 30 ms for the verdict of a sender's own group, and nothing for another's. A slow ordered group then
made accepted messages miss with no fault.

| option | why not |
|---|---|
| refuse whatever is due before the group's deadline | True to the promise, but most such messages fit, and one of them is a planner's lift just after its hand-over. |
| abort the group when its successor's time runs out | The group was accepted too. |
| hold the message's stream until the verdict | That holds every other actor's messages from that shard. |
| **log it without accepting it** | Chosen. It runs if it can, and is otherwise refused. The refusal comes only at the deadline. |

Only the last was built. The mark is stored with the message, because followers answer senders too, and one that said
`Accepted` would make the later refusal false.
