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

This was the design until 0.3.0. Rounds remain; the waits were replaced by [rosters](group-rosters.md), and those by [bookings](group-bookings.md), which also replace the next two sections' 30 ms.

The plan was one agreed order. But there is no common clock to order by, and a random order makes a group wait
for one whose window has not opened. Instead the decider can log a new *round*, which voids all votes and frees the
actors; undone turns cost nothing. Any stall of 16 ms starts a new round with a random pause. The voting time at first ignored the members' budgets, so a 38 ms handler
could never finish; members now say how long they need.

At first a larger group asked a smaller one to give way after 4 ms, by when both held actors. Now groups take turns
before they say that they are ready, which holds nobody, and a collision that remains is settled at once. One wrong
guess: that every group should wait for a rival that is merely ready. In bursts of 50 ordered groups that rival is
usually waiting elsewhere (`heavy-groups`, simulated, three seeds):

| a small group waits for | ordered groups delivered |
|---|---|
| nobody (0.2.0) | 99.5%, 100%, 95.3% |
| any rival that is ready | 96.6%, 98.9%, 92.8% |
| **only one that has begun** | 100%, 100%, 98.3% |

The rules that keep this safe (what must be committed before each message, how long a verdict is kept) are in
model-check.md.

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

## Messages that were accepted first

A group that arrived later could hold an actor for all of an accepted message's time. The tests named `a_later_group_*` in
`contract/groups.rs` show it.

| option | why not |
|---|---|
| the group waits for all that was accepted before it | It would wait for a release that it could easily have gone before. Two groups that reach two shards in opposite orders would wait for each other. |
| refuse the group | By our estimate one wide group in seven at the peak, of which nearly all fit. |
| **it runs, and gives way 30 ms before such a deadline** | Chosen. A new round frees the actor in two round trips. A group that may have to is waitlisted. |

Only the last was built. It needs each actor's accepted messages by deadline, and a shard keeps that index only while it
sees groups. One test also found a miss with no group in it: a release rang only at a tick, although a message behind
it had less time.

Those tests had one timing each. Over 8,000 random timings of a backlog and a slow group (`contract/backlogs.rs`), with no
fault, 157 had an accepted message miss:

| cause | change | left |
|---|---|---|
| Each message was judged by its own cost, as if nothing were ahead of it. | The work that is due before it counts. Beyond 64 messages, the shard's demand stands in. | 34 |
| The decider's wait for votes grew with the members' cost, to 50 ms past the group's deadline where others count on 30. | The last review comes before the group closes. | 5 |
| A backlog took on the group's deadline and displaced other actors' messages. | It keeps its own, and a message that joins it may be waitlisted. | 2 |
| Time was reserved from admission, but the first turn waited for a tick. | A backlog with no time for that starts at once. | 0, also in 30,000 |

## Wide groups

The peak has five groups of 300 a second, each over about 165 shards. Version 0.2.0 refused them (strain.md). A trace
of each step on 200 processes showed where the time went. Waking 165 nodes at once took 10 to 30 ms although 8 cores
were idle, and sending the verdict took the decider 5 to 15 ms. Runs of 8 s, one each, with 45 groups and 481,000
messages of 50 ms. Runs of the same code differ tenfold, so only the large steps mean anything.

| design | median from turn to verdict | 50 ms messages failed | groups failed |
|---|---|---|---|
| refuse them | | 2,224 | 45 |
| every step wakes its receiver | 39 ms | 28,699 | 32 |
| members start at their own ticks, and a freed actor's entry leaves at once | 22 ms | 6,787 | 6 |
| and the rest of the round at real-time priority | 27 ms | 21,456 | 10 |
| other turns go ahead | 24 ms | 4,418 | 1 |
| and the provisional turn is replicated by ticks too | 45 ms | 5,988 | 3 |
| **other turns go ahead; repeated votes wake nobody; the decider asks stragglers** | 20 ms | 151, 53, 183 | 0, 0, 1 |
| and votes wait for the decider's tick | 27 ms | 3,760 | 4 |

The variants that lost were switches in a working tree, and have no commit. From the third row on, members were exempt from
shedding, except in the last two runs of the chosen design; in the second row it refused 30 groups. The last two rows also have unrelated
savings in CPU.

The wrong guess was that the hold could be made short enough. It would have to stay under about 10 ms, and the slowest
of 165 shards sets it. Running other turns on both the old and the provisional state was rejected on paper: their sends
could leave only if both runs agreed, and handlers need not be deterministic.

What works rests on what a vote promises: that the log holds a turn from inside the window, which comes last for its
actor. It need not be the *same* turn. So other turns run on the old state, the member runs again after them, and one
entry logs both. The log format did not change. Three things followed:

- **A commit's effects could overtake it.** A member that has the verdict can send to one that lacks it. A message's
  send time proves nothing, since it runs from the turn's start. A promise by the decider not to commit before some
  time would lengthen every round. So envelopes carry a counter of wide commits. At first it was not stored, so a decider whose nodes
  all restarted could forget it. The verdict in the log now names it.
- **An actor heard `Delivered` before the last turn had run**, since the first member's outcome spoke for all. The
  checker found that in 6 of 101 groups at 2% loss. The swarm had not, because its wide group came from a client. That
  outcome now waits for the others.
- **Timers went ahead of a report that was waiting**, so the actor had not stood still for as long as the report had
  waited. They no longer do. We suspect this of two late reports in one run, and did not prove it.

**What is left.** A group costs about a quarter of a core-second, and several in a row can still tip a nearly full machine
over. In four alternating runs of 20 s, 130 and 8,098 of 1.2 million 50 ms messages failed with the groups, and 127 both
times without. We suspect that a group whose window runs out makes it worse, since it then holds its actors until the
abort. Wide groups still run one at a time where they overlap, at about 40 ms each.

In `wide-group`, no stop failed during the pauses, and no group. All that failed were due during the cut of 30 nodes
or just before it. A group over all 80 nodes cannot be whole then.
