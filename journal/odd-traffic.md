# Traffic that the runtime was not tuned to

## The problem

Every decision had been measured on the peak's mix. So we wrote [scenarios](../docs/overload.md#trying-it) for other
traffic, on 12 nodes, and ran them in the simulator and as processes. Only the two heaviest broke a promise, with
late reports. The other faults were wasted time, and refusals where there was room.

## Found and changed

Real runs shared a busy 32-core machine, and each figure is one run.

| traffic | fault | change | before | after |
|---|---|---|---|---|
| stops from actors | the report waited for a tick | it runs at once | median 8.3 ms | 6.0 ms |
| states of 1 MB | batches were planned as tiny, ran on the node's thread, and were given up on | saving counts toward a batch | 65 jobs given up, 18 takeovers | 0 and 2 |
| 1% loss | a timeout comes too late for 50 ms | such frames go twice while loss is seen | 76 of 12,075 failed | 28 |
| held for seconds, in narrow windows | a bucket a sixteenth of the wait wide was taken to lie in the window | buckets as fine as the window | 6,123 of 200,292 refused (simulated) | 329 |
| four workers | every waiting channel was woken and set aside after each batch | items wait in lines; a batch takes its share of actors | 103,618 of the flood on time | 103,007 |

Lines gained nothing that these runs show. They stay because the work that they remove grows with the backlog.

## Wrong turns

- The first lines starved a hot actor: 1,144 accepted messages missed in the simulator. An item that stood in a line twice
  was let go again just as it started, and held up the rest for a batch.
- Smaller windows refused 103 bulk messages on an idle cluster. A lost receipt shut the window until a timeout of over a
  second. A receipt that skips a message now brings that timeout forward.

## Large payloads and late reports

`heavy-payloads` was nearly clean on an idle machine. Beside compilers it had 6 late reports, and 1,577 of 11,926 control
messages failed. With 3 ms each way the simulator had 2 late reports too, so they were not the machine's.

We expected full sockets. The first cause was a queue: all changes over 40 KiB were logged first in, first out. A carrier's turn
that sent a megabyte and a 50 ms message waited behind the megabytes that clients sent to its shard, and held its actor meanwhile.

| fault | change |
|---|---|
| turns queued behind arriving payloads, and control payloads behind bulk | a pile for each, and arrivals by priority |
| every payload was fetched just in time to be refused | one that cannot make it is refused unfetched |
| a payload was judged before it was logged, and missed after | it is judged again |
| a turn that ran in time expired while it was logged | it counts |
| 2 MB of pieces a shard, and 192 KiB of chunks a stream, lay in the socket of urgent traffic | 768 KiB, and four downloads |
| after a loss at both followers, rationed resends halted the shard for up to 200 ms | what the commit waits for is resent at once |

| one run each | late reports | 50 ms messages failed | megabytes for one shard failed, of 547 |
|---|---|---|---|
| real, beside compilers, 397f9dc | 6 | 1,577 | 420 |
| the same, 87ff42e | 0 | 8 | 72 |
| real, idle, 397f9dc | 0 | 4 | 2 |
| the same, 28dc935 | 0 | 2 | 1 |
| simulated with 3 ms each way, 397f9dc | 2 | 156 | 538 |
| the same, with all of the above | 0 | 120 | 390 |

The compilers' load was not the same in both runs. The fixed limits on pieces and downloads were too small for long links, so they
now widen with the round trip. We blamed them for refused bulk there, but most of that was the lost pieces: without loss none was.

**Not built:** accepting a large message without logging it, when its turn runs at once. That would save two of its three copies.

## Accepted, then missed

`short-bulk` had no such message in the simulator, 1,775 beside compilers, and 6 in an earlier run. So the delays are the
machine's. The promise was ours, though: a message was accepted with 0.3 ms to spare. Refusing close calls would lose many that
fit, so they are waitlisted. An idle run at 28dc935 had none. A stall that is longer than the margin still causes them.

## Control messages under a flood

- **The 12 to 19 in `overload` are lost packets.** The simulator fails 27 with the scenario's loss and none without. A 50 ms
  message is sent again only if a later one shows the gap, or after 45 ms. Sending each twice would cost more than it saves.
- **The hundreds in `overload-tenfold` were admission's.** A trace of the equipment shard showed its oldest bulk reaching its
  deadlines, though the share should have left a third of the time. Normal messages were bringing their senders' younger bulk
  forward, which took about a third of the worker. And buckets of 268 ms made that bulk seem due before it was.

Bulk's share now shrinks by the work that is lent, and far buckets are four times finer. Beside compilers, single control and
normal messages refused as overloaded fell from 740 to 6. Counting what bulk lends to bulk as well cut `overload`'s backlog to
49,475; without that it is 60,247.

## Bursts

Two rules took a burst for a flood.

- A sender refused once its queue would take 500 ms to *leave*. Allowing half the deadline was rejected on paper: a real flood
  would queue 150,000 messages that must then be refused one by one. The pace at which the receiver *finishes* messages tells
  the two apart, and the sender already knows it.
- A receiver whose thread never rested refused bulk, and that throttled the rest of the burst. It now pauses the stream.

`huge-bursts` refused 27% of its bulk beside compilers at 397f9dc, 18% with the first change, and none with both.

## Traffic written afterwards

| scenario | showed | change |
|---|---|---|
| `patient-control` | 35 of 3,937 orders with 40 ms failed behind megabytes of their own priority | such messages have a stream aside: 0 failed |
| `stop-storm` | no stop failed, but a burst of 150 takes 14 ms, and the run had 23 takeovers | none |
| `heavy-groups` | 47 of 1,000 ordered groups, in bursts of 50 on the same actors, ran out of time | none |

## Still there

- A turn that writes megabytes counts only when they are logged. Its actor's messages can miss meanwhile, and if that takes
  longer than a send's deadline and the report bound, the report is late.
- An urgent message that waits for its sender's own large or bulk predecessor holds up the rest of its stream.
- A follower assembles a large change in one step.
- `huge-bursts` still refuses under 1% of its normal messages, which have 500 ms, and lost 1 stop of 422 in one of three runs.
- A client that sends bursts of 10,000 messages loses a few of its own stops: 2 to 4 of 422 in `bursts`, at c35b4c8.
- A message for an actor that is in a handler of 60 ms fails if its deadline is shorter.
- `hot-actors` loses one or two of 131 valid lifts, and `heavy-payloads` up to four. The cause was not traced.
