# Answering at once when somebody waits

## The problem

On an idle cluster a send's outcome took 60 ms at any deadline over 45 ms, so a feed that awaits each job managed 17 a second. Nothing was slow. The message waited for the client's tick and the leader's, its entry lingered for three more, and the follower and the receipt each waited for another. The roofline is two round trips and one sync: about 0.6 ms on one machine with a disk.

## Who should not wait

Only the last was built. The others lost on arithmetic, from the cost of a wake-up (75 to 100 µs) and the five or six that an unbatched message adds.

| Option | Verdict |
|---|---|
| A node with few turns batches nothing | A feed that gets its answers at once makes 1,000 turns a second, half of what a node has at the peak. Any threshold that lets it through unbatches a half-loaded terminal too, at ten times the cost. |
| A client with nothing outstanding sends at once, as TCP does | A gateway that reports its position 100 times a second never has anything outstanding. 1,260 of them would all go unbatched, for answers that nobody reads. |
| The program's wait is the signal | Chosen. Every language awaits through one function, so the client knows for a fact that somebody is idle for want of this answer. |

Awaiting a ticket that has not left sends all that the client has posted, marked as `Terms::unbatched` marks it. That mark used to hurry only the turn: the entry and the receipt still waited, so it saved a third of the time by our reading. Now the leader batches nothing that it says to that party for a tick, which covers replies too. A client sends at most 64 frames early in a tick, a leader serves at most 16 parties so, and neither does under strain.

Traffic between actors is untouched, so the peak pays one look at an empty list for each report. A chain of actors behind a client's message still goes by ticks.

## Inspections

An inspection took seven ticks, and one of 2 MB one more for each 16 KiB. There were four waits: the question left at a tick, the leader committed an entry but answered only the client's *repeat* 40 ms later, the reading thread's result lay until a tick, and so did each part. All four now go at once. We kept one part at a time, since that limits itself on a narrow link, and 125 round trips take 30 ms.

## Results

[The manual](../docs/performance.md#an-idle-cluster) has the medians. The 99th percentile of a send was 1.0 to 2.2 ms. The worst of 5,400 took 40 ms: by our reading, a tick that falls between a send and its wait takes the message along, and then nothing hurries it.

Floods ran in the same alternating runs, and the newer build also has [plain messages](plain-stream-receiving.md).

| | 0.5.0 | 9ea906a |
|---|---|---|
| small messages, 20,000 awaited at a time: thousands a second | 240, 295, 351 | 385, 368, 329 |
| 1 MiB, 12 at a time: delivered a second | 192, 109, 105 | 140, 101, 115 |
| of those 400, not delivered | 114, 193, 198 | 173, 180, 193 |

Not traced: why so many of the large ones fail in both, and the slow inspection among those that follow the writing of a large state. C was not timed.

By the manual's benchmark, 0.5.0 took 60 ms from a send to its outcome in Rust and through `send`, and 50 to 60 in Python. `inspect` took 70 to 80 ms, or 1,288 to 1,299 for a state of 2 MB.
