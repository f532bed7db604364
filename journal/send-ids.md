# Sends with an id

## The problem

A stream gives exactly-once delivery to one run of a client. A job feed that crashes is a new client, and cannot know what became of its last messages. In a trial, five crashes gave 153 deliveries of 143 jobs. Each program then needed a list of ids in an actor's state, which every turn saves.

## Options

These were compared on paper.

| Question | Chosen | Others |
|---|---|---|
| When is an id logged? | As one of its turn's changes. A waiting message is found by an index of the inbox. | At admission, with a second change for the outcome. A plain message is never logged as admitted, so it would lose its fast path. A takeover between the two changes needs a sweep. |
| How does it travel? | In the byte that said whether a message has a group. Old logs read as before, and a message without one is no longer. | Wrapped in a reserved kind, as a set's broadcasts are. That copies the payload at each end, and the id must then be carried beside the message through loans, pieces and the inbox. |
| Who hashes the content? | The client, outside its lock. One that lies harms only its own key's ids. | The leader, whose thread would read up to 4 MiB while a stop waits. |
| Whose id is it? | A key's name and an actor. | The cluster's: two feeds that both count from 1 would swallow each other's jobs. A key's alone: only one shard sees a message, so the answer would depend on placement. |
| A repeat of a waiting message? | It takes a slot in the inbox, and shares the outcome. | Always refuse it. A file with one line twice would then fail by the luck of batching. |
| A repeat of a miss? | It is a new try. | Keep the miss. The sender would need a new id for each try, and a durable record of that. |

## The table

A shard can hold millions of ids. The usual large table has 512 buckets that a snapshot's copy shares, so the first batch after each snapshot would copy nearly all of it on the node's own thread. Ids only come at one end and go at the other. So they lie in chunks that never change, and each replica has an index that no copy includes. The index is split into 1,024 parts, so that growing it moves a few thousand rows at most. Followers keep theirs up to date, since building one at a takeover would hold up the stop that caused it.

## Traps

- **The look-up comes before every other check.** A job can make its actor retire, and a grant or a rule can change. The repeat must still hear `Delivered`.
- **Bytes are not content.** A `HashMap` and a database's JSON column both give their fields in another order after a restart. That repeat would be refused as other content, which invites a retry under a new id. So JSON, and typed messages that have a map, are hashed with their fields sorted.
- **A repeat cannot wait past its own deadline.** Its sender would say `Unconfirmed`, which promises that no turn can start any more.

## Order

In 0.8.0 a waiting repeat had no place in its sender's order ([mill-1](bugs/0.8.0/mill-1.md)). These were compared on paper.

| Option | Verdict |
|---|---|
| Refuse a repeat from another run as `id_pending` | It keeps the letter of the promise. The machine still moves after the stop, and job 2 still runs before job 1. |
| Let the repeat take the first's place | The first's sender may be alive, and would lose its own order. |
| A table of waiting repeats by sender, which dispatch consults | Plain messages, runs, fences and a takeover would each need to know of it. |
| **A placeholder in the inbox and on the schedule** | Chosen. All of those already respect a queue's items. |

## Answers

A feed that books a slot needs the booking's answer, and after a crash it could learn only that the question had been delivered. The turn's answer is now one more of its changes, and is forgotten with the id. A bit of the content's hash marks a question, so rows did not grow and a plain send keeps nothing.

| How the repeat gets it | Verdict |
|---|---|
| The leader sends the answer again, as the actor | The payload names the first run's question by a counter. A number from the id's hash has 32 bits, and two open questions could then swap answers. The protocol cannot rewrite a payload. |
| In the receipt | Every status would carry a payload, also through vouchers and the inbox. |
| **The client asks for it, once it knows that the question was delivered** | Chosen. It needs no right to read, since the id is scoped by its key's name. It also recovers a first answer that missed its deadline. The price is a second exchange for a repeat. |

Only a leader that has just committed gives it. A deposed one may hold the answer of a turn that never counted.

In 0.8.0 each question fetched its own answer, one in each tick, and only while its future was polled. 1,000 repeats with 2 s each got 27 answers ([jobs-4](bugs/0.8.0/jobs-4.md), [clients-5](bugs/0.8.0/clients-5.md)). Ending each inquiry with its question, and not waiting for the tick, would still cost a commit for each answer. Having `send` poll all its questions would have mended only `send`. So the client's I/O thread fetches for all open questions, 128 in an inquiry.

## Settings

Every stored layout has the settings, and so do the digests by which a node knows its files again. A further field would have made 0.7.0's layouts unreadable. So a later setting is written only where it differs from its default.
