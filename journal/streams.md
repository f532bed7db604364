# Order, reports and memory on shared streams

A stream carries all that one party sends another at one priority. That keeps the state for a pair of actors at nothing, and it let one message's fate leak into its neighbours'. These are the decisions that stopped that. None of the options that were not built has figures; the reasons are arithmetic.

## Order between streams

A resume with an 11 s deadline, sent before a stop, ran after it on 60 of 60 cranes. Far deadlines have their own stream, a safety stream waited for no other, and the fence that it sets instead bound only ordinary turns. A message that a rule raised to safety passed the fence the same way.

| option | verdict |
|---|---|
| Let the fence bind safety turns | Needed, but not enough alone: a resume could then supersede a lost *stop* with a far deadline. |
| One safety stream for all deadlines | Not built. One unanswered far message would keep thousands of expired stops in front of the next one after an outage. |
| A safety message waits for safety predecessors on the other stream | Chosen, with the fence. It is the wait that it already has on its own stream. |

A test that mixes all deadlines, sizes and priorities under loss then overflowed the stack. Two safety streams with predecessors on each other took each other along for ever. That was in 0.3.0 too, and needs only one sender with near and far stops to one actor.

## A message that waits for hours

Each end freed a stream from the front. Behind a message held for 100 s, 192 MiB of delivered payloads stayed, and the shard refused everything.

| option | verdict |
|---|---|
| Drop a settled message's payload | Not enough. Its slot stays on six replicas: at 9,000 a second for a day, 780 million. |
| Share one chunk among runs of settled slots | Not built. Snapshots and takeovers still go through every slot. |
| A stream for held messages | Not built. A rule can hold any message. |
| Set the waiting message aside, and move on | Chosen. |

The receiver cannot tell by itself which outcomes the sender has heard, since a receipt may be lost. A list of all that is aside, in every frame, has no bound. So the sender sends a *sieve* for each 64 settled messages, which names up to 256 that it still needs, and goes round. A lost sieve is made up for by the next round, and nothing acknowledges one.

Only what has waited a second, and pins more than it weighs, is set aside. A flood settles out of order all the time, and must not move its backlog into a tree.

The same front-first walk kept `Unconfirmed` from settling behind a later deadline. Those are now counted, with a heap for when each becomes final.

## Whose memory it is

Sends to a dead zone filled a client's memory, and its traffic to a healthy zone was refused. A limit for each stream would not help an actor that shares its stream with a stalled one. A limit for each actor would not bound a zone of thousands. So a message is charged to its party, its sender and its target, and is refused once the three together hold eight times what is free. Whoever holds least is refused last.

The price: one pair alone gets about three quarters of a share. Receivers that fill to their limit one after another, not together, each leave about a quarter of what was free. The first 2 MiB are charged to nobody, so a calm shard does no look-ups.

## Clients that have gone

A stream with far deadlines was kept for 27 hours after its client's last word, and each new leader began that wait again. 4,300 clients wedged a shard.

The log now has a *horizon* for each client's stream, so the wait follows the real deadlines and outlives leaders. A client that has heard everything says so, and its horizon goes. For one that was killed with deadlines a day ahead, the outcomes are dropped once room is short, and the stream's end stays to tell a repeat from a new message. If it was only cut off, it is told `Unconfirmed`, for good.

Dropping that end too was considered, with one mark for the shard below which no unknown stream's message may run. It would fail the messages of new clients that were merely cut off, so the ends stay, and bound how many such clients a shard can have.

## When a report comes

Giving up waited for a tick, so a tick of 50 ms broke the 50 ms bound, and the default left 10 ms to spare. Refusing long ticks was the smaller change, but nothing about them makes the bound impossible. Giving up now has an exact alarm, set only once a message is overdue, on a grid of a twentieth of the bound so that a dead zone does not wake its senders for each message. The latest report moved from 40 to 32.5 ms after the deadline.

After a blackout that lost the time, a sender cannot know that a deadline has passed, and `Unconfirmed` says that the message can no longer start. Reporting on time would risk a false report, so that one is late by the outage, and the contract says so. The target's word usually ends the wait sooner. In one wide seed that word was lost, and the report was late although the target could be heard. The checker counts that as `late_report`, and no test covers it.

A burst that a rule held was called `expired`, since only a message's direct predecessor was asked for the reason. It is now the first of its queue, which hands the reason on when it expires.

## What the wide seeds found

The first 1,500 or so found these, which no scripted test had:

- A client whose first far message had expired on the way had no horizon, and was kept for a day. A horizon whose message was never logged was kept for good.
- The one frame that tells an idle stream's floor could be lost. The receiver now asks.
- An undo left an empty window on a follower, which no leader would forget.
- With `takeover_delay` of 5 s, crossed bids left a shard without a leader for 8 s.
- After a minute or more of quiet between two nodes, the first group across them was aborted: the link's clock bound had widened past its deadline. Taking a sample when a member arrives cured only groups with a release, since the others vote at once. So the decider also ignores a vote that is late only by that doubt.

We first blamed the runtime for lifts that a new gateway held back in the calm. It was waiting, as it should, for a far stop's command to its predecessor to expire.
