# Fewer instructions for a message: a gain for busy streams, and none for the peak

## The problem

A message of the peak took 43,500 instructions, where 0.7.0 took 40,700, and the aim was 25,000. Plain messages on three nodes reached 860,000 a second for each core, and the aim was 1,100,000. Their client had 460 of a message's 1,160 ns.

## The result

0643c49c against the same commit with only these changes, in turn, four times, on an idle virtual machine with 32 AMD Zen 3 threads. Data was on a tmpfs. Every check of outcomes and counters passed, and no promise was broken.

| | before | after |
|---|---|---|
| `bare rate=3000000 clients=2 secs=3`, fat LTO: thousands for each core | 877, 953, 891, 899 | 1,038, 1,105, 1,155, 987 |
| on time, % | 100, 99.79, 100, 99.97 | 100, **92.7**, 100, 99.998 |
| the clients' cores | 1.33, 1.28, 1.34, 1.27 | 0.90, 0.86, 0.85, 0.96 |
| the nodes' cores | 2.09, 1.86, 2.03, 2.06 | 1.99, 1.65, 1.74, 2.08 |
| `peak-fifth`, no LTO: µs for each message on time | 66.2, 61.9, 62.8, 66.8 | 66.5, 62.0, 62.4, 68.2 |

The run with 92.7% was not traced. Earlier sittings [had such runs too](runs.md#figures). Before the last two changes below, and without LTO, two clients gave 1,058, 871 and 877 thousand a core for 852, 811 and 883. Three clients gave 890, 860 and 902 for 706, 670 and 746.

**The peak's instructions fell by 7%, and its time by nothing.**

| `bench/cost.py`, before and after | instructions | misses | allocations |
|---|---|---|---|
| `peak` | 43,517, 40,384 | 275, 275 | 11.4, 10.4 |
| `plain` | 5,200, 3,985 | 33, 30 | 0.1, 0.1 |
| `stop` | 227,400, 217,013 | 1,514, 1,521 | 93, 92 |

All three sent the same packets at the same times as before, by `SIM_DIGESTS`. Only a tail with several priorities can differ, since its index no longer ends a frame.

## What each change gained

There were two counts, each after several commits. So a gain is that of the functions which the change touched, and inlining moves it by a hundred or so.

| change | instructions for each message |
|---|---|
| **First count** | `peak` 41,401, `plain` 4,668 |
| A frame is routed where it was decoded. It has 296 bytes, and was copied about eleven times on its way to a leader. | `peak` −740 |
| The reader's error has no size, and the writer's no value. A struct's fields are not counted. | `peak` −560 in reading, −200 in writing |
| The look for a log's events is inlined, and their handling is not. Each of many calls had paid for a large stack frame. | `peak` −250 |
| Most kinds are ruled out as stops by one bit. | `peak` −40 |
| A timeline is read with checked arithmetic, and saturates only out of line. A row is looked for before its key is tested. | `peak`: most of the other −330 |
| A tail keeps a stub of each message, and its successes wait as stubs until the program asks. A run finds its seats by slot, and fetches only actors that it has not seated. | `plain`: most of −530 |
| **Second count** | `peak` 40,384, `plain` 3,985 |
| A batch keeps or sizes its small buffers, and a unit's bytes are added up once. | `peak` −420, and one allocation |
| Rows are dropped where they lie, and equal ones pushed in one loop. | `peak` −310 |
| A follower reads a change that settles once, and not again after fetching its rows. | `peak` −280 |
| A number is spread over its bytes by additions. | `peak` −180 |
| A client sends from its encoder's buffer, with no allocation, if nothing could refuse the message. | `plain` −390 in checks, and its payload's allocation |

Three changes are for memory, and counts do not show them:

| change | by `perf` on `bare` |
|---|---|
| A follower fetches 32 actors' rows, then their bytes, and then patches. Before, it waited for each row to learn where the bytes were. | That wait had 2.1% of all samples. It is now below 0.45%, and `apply_entry` has 0.5% more. |
| A stream that leaves in slices also sends from the encoder's buffer. | About three in ten sends had gone the usual way. Not measured again. |
| Before a run saves an actor, it fetches whatever the actor's words seem to point to. A turn touches little of its actor, and a save all. | The copy of a state's string had 194, 407 and 140 of about 5,500 samples of the nodes, and now 57, 22 and 12 of about 5,000. That was a busy machine with Zen 5 cores. |

### Two ways into the tail

| option | |
|---|---|
| Make letters and messages generic over their payload, so that one path checks both | Not built. It would spare the allocation, but keep about 330 instructions of checks that a flowing stream always passes. |
| **A second way that refuses nothing** | Chosen. It takes a message only if no check could refuse, hold or divert it, and otherwise leaves it to the first. A test sends uneven bursts under faults both ways, and compares every packet. |
| Encode straight into the frame | Not built. It would spare one copy of a warm 60 bytes, and a program's `Serialize` would run with the stream half changed. |

The tail's flag `is_indexed` is gone. It was to be derived from the index's cursor, but then a stream would note each message for as long as it stayed busy. With the stubs the index can always catch up late, at no cost in frames. A property test holds a stream with a tail against a plain list.

## Why the peak did not gain

One zone of `peak-equipment` ran under `perf` for 20 s, at 0643c49c. The nodes' own code and libraries had 52% of all samples, **on 24,025 different instructions.**

| the hottest instructions | 30 | 100 | 300 | 1,000 | 3,000 |
|---|---|---|---|---|---|
| their share of all samples, % | 3.7 | 7.5 | 13.0 | 21.7 | 32.3 |

Only two have over 0.2%, both in the allocator. The protocol has 28% of all samples, and with the libraries that it calls about a third: some 22 µs for 43,500 instructions. Warm, at three a cycle, those would take 5 µs. So the 3,100 that went were worth about 0.4 µs, or 0.6%, and 25,000 would be worth 3%. What takes the time is the first touch of each line in a tick, and neither the 275 misses nor the 1,100 fetches of code moved.

What a message needs, against what it has, in instructions after these changes:

| step | needs | has |
|---|---|---|
| logged with its sender's turn | one encoding, one row | about 8,500, with its share of states and timers |
| on two followers | the bytes on disk; rows only at a takeover or a snapshot | about 5,500 |
| sent, and read | half a frame | about 5,500 |
| admitted and run | one test, one row | about 7,000 |
| answered and settled | half a frame, two cursors | about 5,000 |
| replication, envelopes, steps | | about 9,000 |

These are inclusive counts, rounded and partly estimated. Each row is made of dozens of functions, and none but the two that code numbers has over 1,100.

## Wrong guesses

- **That the rise since 0.7.0 had a cause to find.** It [has none](cost-of-0.8.0.md). The count is below 0.7.0's again, by removing waste that 0.7.0 had too.
- **That the client's way was taken by every busy stream.** At 1,500,000 a second a client's step cuts a stream into slices, and such a stream counted as held back.
- **That fetching what an actor points to would help the peak's batches too.** Each batch of one zone drew one of four ways at random, for 125,000 turns each. With no such fetch a turn took 6,478 ns, and 6,240 in a second run. One turn ahead it took 6,570 and 6,310, also before each save 6,583 and 6,472, and for all actors at once 6,541 and 6,289. So only runs do it.
- **That an incremental build counts the same.** It inlines less across its units, and had 44,500.

## Not built

| option | estimate | why not |
|---|---|---|
| Times of fixed width in frames and entries | 2,000 instructions, under 0.5% | A second reader for older logs, and about 25 bytes more for each message. |
| Hand-written readers for the three usual frames | 1,000 instructions | A second description of the format. |
| Bulk gathers for 300 ms, and not 80 | a sixth of the frames, 2% | All of a shard's bulk leaves together, and that burst would treble beside stops. |
| Control gathers apart for planning and for equipment | a tenth of the frames that carry messages | The 50 ms messages now take the 100 ms ones along in each tick. The envelopes would stay as many. |
| Snapshots of small states less often | under 1% | A longer replay at each start. |

## What stands in the way

At the peak, the protocol's third of the time can shrink only by touching fewer lines in each tick, or by having fewer ticks. [A prototype](plain-stream-sending.md#the-prototype) that lost messages at a takeover gained 24%, and the safe part of that has been taken. 0.6 of 0.7.0's time is not to be had from the message path.

For plain messages the nodes now have two thirds of the time. About half of that is for each actor in a run: seating, saving, reading the state back, and three patches. A run ends after 0.8 ms for the sake of stops, so an actor shares that among only about three turns.
