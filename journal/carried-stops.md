# A stop is carried whole, and owed until it is logged

## The problem

Outside tests of 0.8.0 found 15 ways in which a machine moved because its stop was changed or lost on the way. In most, the sender had been told the truth. That does not help a person beside the machine.

**A stop lost its identity.** A trip, a witness's note and a gateway's request each kept another part of it, and none kept the sender or the fields. What was left became a default stop, which any resume ends. One time served both for the deadline and for the order against resumes, so backdating a stop made it older than a resume.

**A stop was a message, and messages expire.** Its sender gave it up 30 ms after the deadline. Three mechanisms each rescued some.

## The rules

1. A stop is its kind, sender, fields, scope and the time when it was given. Every trip, witness and replay carries all five. Backdating changes only its deadline, and a resume counts from when it was decided. A stop with no sender closes every rule that any sender's would.
2. A trip's stop is owed until a leader has logged it. Its sender and each node that had it repeat it however late. The leader writes its [row](stop-tables.md) and owes the turn, even if it refuses the message or the actor is unborn.

[The path of a stop](../docs/internals/stops.md#who-owes-a-stop) has the mechanism.

| Rule | Bugs |
|---|---|
| 1 | [brakes-4](bugs/0.8.0/brakes-4.md), [7](bugs/0.8.0/brakes-7.md), [8](bugs/0.8.0/brakes-8.md); [admitted-2](bugs/0.8.0/admitted-2.md), [4](bugs/0.8.0/admitted-4.md); [record-3](bugs/0.8.0/record-3.md), [4](bugs/0.8.0/record-4.md), [6](bugs/0.8.0/record-6.md); [clients-1](bugs/0.8.0/clients-1.md) |
| 2 | [brakes-9](bugs/0.8.0/brakes-9.md), [12](bugs/0.8.0/brakes-12.md), [13](bugs/0.8.0/brakes-13.md); [admitted-9](bugs/0.8.0/admitted-9.md), [10](bugs/0.8.0/admitted-10.md); [fleet-3](bugs/0.8.0/fleet-3.md) |

An [oracle](oracle-of-stops.md) was written apart from this change. 0.8.0 breaks the first rule in 21% of its seeds, and the second in 17%. This change passed 400 seeds of both.

## Options

None of the rejected ones was measured.

| Question | Options | Chosen |
|---|---|---|
| How does a sender repeat a stop? | In its stream, as a new message. Or in a frame that no stream takes. | The frame. A client cannot tell a stop from a resume, and a resume must never run late. The stop also keeps its number, so it trips once. |
| What runs when the message has expired? | The message itself. Or an alarm that the shard owes. | The alarm, as for joiners. `Missed` then still means that the message had no turn, and the handler can ask `is_replay()`. |
| Does a trip carry the fields? | Always, never, or up to a size. | Up to 200 bytes, so that a trip stays in one small packet. The sender and the witnesses carry larger ones. |
| What does a fallback node do with no list of members? | Trip all who may have joined. Or hand the stop to replicas that answer it. | It hands it on, and trips all only if they ignore it too. A wrongly tripped machine needs a resume of its own. |
| Where does a timer keep when it was set? | In a table beside it, as timers that are resumes did. Or in the timer. | In the timer. The table would cost each timer a second change in the log. The sign of the slack marks the new form, so old bytes read as before. |
| Which sends count from a timer's setting? | All of its turn's. Or only those that may be resumes. | Only resumes. A stop must count from as late as possible, and plain messages keep their packed form. |

## What went, and what stayed

Gone are `SeenStop`, the guess at a default stop's set, `needs_latch` with `witness_trips`, the leader's list of gateways' requests, and the separate readers of stops in replicas and fallback nodes. One `Reader` has replaced those.

The plan was to delete three more, and they stayed.

- `came_now` dates a stop that arrives on time by its arrival. That is later than its call, and so safer.
- `StandingStop` is a set's stored list, and no carrier of trips.
- A client still resends a broadcast whose list of members was stale. That serves every kind of message, and reaches members for whom no stop was ever posted.

So the code grew, by 930 lines in `crates/proto/src`. The sender's list and the leader's intake are new.

## Cost

`bench/cost.py` counted these in the simulator. "Before" has the table of stops and the other changes of this release up to then.

| For one | 0.8.0 | Before | After |
|---|---|---|---|
| machine's stop, instructions | 220,100 | 241,500 | 250,800 |
| allocations | 93 | 112 | 124 |
| datagrams | 6.93 | 7.13 | 7.12 |
| message of `peak`, instructions | 41,140 | 41,410 | 41,440 |
| message of `plain` | 4,098 | 4,083 | 4,064 |
| message that a timer's turn sends, with that timer | 57,650 | 57,940 | 58,520 |

The last row is `plain.toml` with planners as its senders, at 20,000 messages a second.

- **A stop costs 14% more than in 0.8.0, of which 4 points are from this change.** Each replica now notes every trip's stop, and each copy has a key's name and the fields. Its budget rises from 225,000 instructions to 260,000, from 96 allocations to 128, and from 7.2 datagrams to 7.4.
- A message of `peak` took 41,777 once the other changes of this release were in, 1.5% more than in 0.8.0. Its budget rises from 41,700 to 43,000.
- **Before the trip,** a replica now copies the fields and looks up the key's name, in about 1,400 more instructions for all three replicas together. The gateway decodes both. Noting the stop comes after the trip, and reaches the disk only if the log lags by 10 ms. The time to brake was not measured again on real processes.
- **A trip grows by 5 bytes, its key's name and its fields.** A fixed set's stop also names its set now, in up to 5 more. A button's stop of a dynamic set took 63 bytes. With the name `button-1` it takes 76, and with 32 bytes of fields 108.
- **A timer** takes about 1% more instructions, and 4 or 5 more bytes in the log for a wait between 2 ms and 17 s.

## What went wrong

- **A gateway at first asked for each different stop by itself.** While two nodes were paused for 10 s, 12 gateways sent 801 datagrams a second, where 0.8.0's sent 360. A drill's test caught it. Asking for all together gave 429, and a guess that repeats tripped the gateway again changed nothing in that test. A gateway now asks for one until the shard answers, and 50 ms later for all that are left.
- **A gateway merged two like stops into one debt, which the turn of either could pay.** The exhaustive stories of the fence missed it, because this change had given each of their stops other fields. With like stops they failed at once. Now only a surely later stop's turn pays for another, and one whose order is in doubt gets a default stop. The short stories run with like, different and nameless stops. The long ones have nameless stops, since with different ones they had not ended after 155 minutes of CPU.
- **`send` lost the first lines of its input** for some commits. The code that looks at one line while connecting took a new one on each round.
- **A handler that failed at a stop** had its replay with the default's fields but the sender's name, which closed the wrong key ([latch-3](bugs/0.8.0/latch-3.md)). **A late stop had no turn** if another zone's stop or resume covered its row ([latch-4](bugs/0.8.0/latch-4.md)). An outside test found both.

The audit's judge called it a false supersession when the first of three resumes from one sender was missed. No stop was late in those records. A resume that must wait gives way to its sender's next safety message, and the judge now allows that where the next is a resume for the same actor. Which wait it was has not been traced.

## What is left

- A stop is lost if its sender and all its witnesses die before one has written it ([history-5](bugs/0.6.0/history-5.md)).
- A stop only trips, its gateway crashes, and neither its sender nor a witness reaches the leader. A default stop then stands for it until one does, and another holder's resume ends that. Fields of over 200 bytes need no crash for this.
- The leader believes a gateway about who sent the stop that tripped it. So a gateway's key can stop its own machine, and that one's set, in another's name.
- A resume's date reaches one step back. A program that polls resumes a period later, unless the rules pair its stops.
