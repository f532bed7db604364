# Credit for streams that flood a leader

## The problem

A leader takes arrivals in order, and reading one costs a good part of delivering it. So past its capacity every message waited until it was too late ([overload-12](bugs/overload-12.md)). Offered 1.5 million plain messages a second, three nodes of 0.7.0 on eight cores delivered 223 on time. The target: at ten times its capacity a node delivers 80% of that capacity on time, and every stop.

## Method

Simulated unless it says otherwise. Clients send messages of 1,000 bytes and 50 ms to 300 planners on one node, beside 40 stops a second. Each process has two cores and a slowdown of 4. Runs last 2 s after 0.5 s of warm-up, and each figure is one seed. Figures are messages on time a second.

## Refusing at the receiver was not enough

| a leader that is behind refuses | result |
|---|---|
| every frame that has used half of its time | 975,000 of those 1.5 million on real processes. It refused bursts, and the queue after a stall |
| only as many as its measured pace cannot get through | Bursts of 3,000 fell from 57%, 75% and 65% on time to 42%, 58% and 62% |
| the same, once it has been behind for a whole deadline | 14,000 of a capacity of 30,000 at twice that, and **none at ten times** |

At ten times, reading alone takes more than the node has. The guess was that the sender should slow down on `expired`. That word comes a deadline and a commit late, through the same flooded socket, and a slow network says it too. The sender's throttle also lapsed 50 ms after the last refusal, and then let the whole flood through again.

## The design

| option | why, or why not |
|---|---|
| The sender goes by its answers' delay | It cannot tell the receiver's queue from [noise](noise.md), and batching alone can take half of a deadline. |
| The receiver grants a rate | It needs the capacity, which a stall spoils, and it goes on sending into a node that has stopped. |
| One window for all streams | It is fair at once, but streams differ in size, deadline and distance. |
| **A window for each stream, kept by the receiver** | The receiver alone knows that the wait is its own. Credit is a number in the stream, so a lost grant is mended by the next, and it waits for no commit. |

Only the last was built. The window follows the wait from socket to admission toward a third of the deadline.

## What each step gained

Each row adds to those above. The node of 0.8.0's first candidate carried 25,000 to 30,000.

| | 60,000 offered | ten times | the same from 8 clients | stops at ten times |
|---|---|---|---|---|
| before | 119 | 0 | 0 | 3 of 28 |
| credit alone | 12,741 | 10,567 | 208 | 57 of 64 |
| arrivals wait for room in the plain batch, and expired runs get one answer | 59,365 | 45,055 | 1,706 | 63 of 64 |
| frames count when they are read, a client sends 128 KiB in a step, and repeats under credit are one message | 60,000 | 67,903 | 57,738 | 64 of 64 |

- **Credit alone was a disappointment, and the cause was a second cliff.** A plain batch holds 128 KiB, but a step took up to 256 messages. One more than fitted had them all logged and replicated, at three times the cost. So any backlog lowered the capacity to 11,000. Waiting for the next batch more than doubled the capacity itself, to 69,000. From then on ten times is 600,000.
- **With many clients nothing was ever taken,** since all had expired in the socket. So no wait was seen, and each stream's credit moved on as its sender gave messages up. Repeats to all three replicas took nearly half of the node's reading, by estimate.
- **Late stops were the client's own.** One step sealed a whole window, which took 12 to 34 ms. Slices then let the queue form in the client, whose messages left stale, so that the node saw no queue: a flood that began in mid-run gave 49,135. The client now refuses what its own thread would need a third of the deadline to send, which made that 65,722.
- **A flooded leader stepped down,** because its followers' answers lay behind the flood. Its successor had given no credit, and was flooded in turn. A leader now allows for how far behind it is with reading, and a sender keeps its window across a takeover.

## Normal and bulk

Their windows of 1 MiB and 512 KiB keep the queue at the sender, so credit seldom begins. They collapsed for two other reasons.

| at ten times or more | normal | bulk |
|---|---|---|
| what the window allows | about 45,000 | 24,000 |
| with all of the above but the last row | 16,428 | 0 |
| with that row, and a thread that never rests for a backlog of arrivals no longer refuses that priority | 46,170 | 0 |
| the client refuses by the receiver's pace, while backed up | 14,996 | 11,006 |
| and keeps that pace for a second | 23,077 | 11,436 |
| and does not wait for ticks meanwhile | 40,013 | 23,558 |

The sender used to refuse once the first waiting message was a quarter of a deadline old. By then ten times the capacity has queued two and a half deadlines of work. It also counted messages that it had given up as progress. Refusing by pace first made normal worse: with no backlog left, nothing was sent on a receipt, and the window went round once in four ticks.

## Wrong turns

- Messages that waited for a lost frame or a payload counted as a queue. At 10% loss that limited an idle stream, and barred lower priorities for seconds.
- A leader that was behind before and after a stall counted the stall as its queue. With hosts that freeze for 17 to 60 ms, that refused 2% of bulk at a hundredth of the capacity. A step now counts for at most half a tick, and credit needs 256 KiB to have come.
- A window could grow to four times its use, by an estimate that allowed every client a tick. Where the client's own thread was the limit it did, and took 100 ms to come down. With deadlines of 20 ms that gave 20,551. Twice the use gave 39,377, and one and a half times 60,979. A flood from 24 shards' actors rose from 16,274 to 41,004.
- A window shrank to nothing while the first backlog drained, although none of that had been sent under credit.
- A node dropped a client's whole frame if it held the stand-in for a message that the client had refused unsent, because that named no sender. Floods showed it as pauses of 100 ms.

## Results

| simulated, at the end | capacity | offered | on time | stops |
|---|---|---|---|---|
| 1,000 bytes, one client | 70,000 | 600,000 | 68,845 | 64 of 64 |
| the same with 20 ms | 68,000 | 600,000 | 60,979 | 64 of 64 |
| the same with 30 ms | not measured | 600,000 | 56,870 | 64 of 64 |
| eight clients, 50 and 20 ms | not measured | 600,000 | 60,480 and 61,030 | 81 of 81 |
| 12,000 bytes* | over 5,000 | 50,000 | 6,114 | 64 of 64 |
| 100,000 bytes with 500 ms*, which needs no credit | about 165 | 3,000 | 172 | 64 of 64 |
| actors of 24 shards | over 30,000 | 100,000 | 41,004, and **16 accepted ones missed** | 81 of 81 |

\* Before the last change to the windows' limits.

On real processes, `bare homes=1 bytes=1000 stops=50 secs=2` had three nodes and all clients on four cores of a machine with a load average of 50 to 120. It was built without LTO, and each row is one run. Every stop of about 600 a run was confirmed in 20 ms, and every answer was right. The code before was not measured so.

| clients | offered | on time |
|---|---|---|
| 1 | 150,000; 250,000; 1,000,000 | 149,973; 236,073; 225,587 |
| 2 | 300,000; 350,000; 1,000,000 | 286,089; 340,280; 332,938 |
| 3 | 1,500,000 | 350,003 |
| 1 | 2,200,000 | **0** |
| 2; 3 | 3,000,000 | **6,220; 96,099** |

So the rate held at four times the capacity. At ten times the clients' own threads gave out first.

## The sender's side

### Where a refusal's 0.6 µs went

About a quarter was one load straight after the payload's copy, which probably waited for cold memory. The locked instructions of sharing the payload took under a tenth, and deciding about an eighth.

| Option | Verdict |
|---|---|
| `send` asks for credit before it encodes | No. A refused message is promised back, and programs retry from that. |
| Refusals share an equal payload | It would only suit the benchmark. |
| **`try_send`, whose caller keeps the message** | Built. A refusal takes about 0.1 µs with the benchmark's own counting. |
| **`send` moves the payload into the report, and settles in the caller's thread** | Built. The I/O thread is no longer woken for it. |
| **A program in arrears loses its stale messages first** | Built. Otherwise it settles where each message has just enough time to leave. |

### A second limit: the window went round once a tick

At 1,000 bytes a client's window holds 3,796 messages, and their receipts waited for the tick. So a node delivered 205,000 a second with its thread a third idle, and we had taken that for its capacity. A client that uses a quarter of its window within a tick is now answered at once. Without that limit of time, slow streams were hurried too, which moved a test of a full shard onto a long step.

`bare homes=1 bytes=1000 stops=50`, in the `checks` profile, each run on eight quiet cores for 1 s. These are single runs, and their answers were not checked. All 450 stops of each were confirmed within 5 ms.

| offered | through | thousands on time, with the cheaper refusals | and the quicker receipts |
|---|---|---|---|
| 500,000 | one `Session` | 205 | 408 |
| 500,000 | a thread's `Client` | 219 | 423 |
| 5,000,000 | three sessions, `send` | 493 | 464 |
| 5,000,000 | one session, `try_send` | 263 | 209 |

On four busy cores, with every answer checked, three sessions with `try_send` had 263,000 of 4,000,000 on time, where one had 204,000 of 400,000. All 600 stops of each were confirmed.

So **ten times holds with three clients.** One client's thread needs a whole core to send what the node can take, so its refusals come out of that.

### A flood from actors

A trace showed the node 20 to 40 ms behind with reading, in swings of about 150 ms. Its steps then took 2 to 5 ms, nearly all for reading and refusing, which no plan had booked. Messages that it had accepted with about 20 ms left missed.

Simulated: 24 shards offer 100,000 a second to a node that delivers all of 50,000. Each cell has two seeds.

| | thousands on time | accepted, and missed |
|---|---|---|
| as it was | 32, 31 | 2, 7 |
| all streams go by the longest that any lay unread | 35, 30 | 10, 17 |
| windows grow a third as fast when nothing queues | 16, 13 | 0, 0 |
| a gain of 0.25 in place of 0.5 | 37, 38 | 17, 18 |
| promises allow for the present lag in reading | 38, 30 | 33, 11 |
| and for at least 30 ms | 34, 33 | 0, 0 |

In 24 random mixes of those settings, every one that allowed 30 ms or more had no miss, and the best rates came with a low gain. So shards have a gain of 0.125, and a leader at which any stream queues waitlists what has under 40 ms left. The present lag was not enough, since the promises that failed were made just before a swing.

| at the end, on five seeds; before, on three | thousands on time | before | accepted, and missed | before |
|---|---|---|---|---|
| 100,000 offered | 31 to 40 | 31 to 34 | 0 | 2, 7, 54 |
| 400,000 | 25 to 29 | 25 to 32 | 0 | 278, 11, 44 |

So the misses are gone, but the lower gain is worth less than two seeds had suggested, and at 400,000 nothing.

## A window that was dropped for working

With deadlines of 20 ms, two of eight seeds lost 300 ms of a flood almost whole. The window had kept the queue short for 500 ms, which counted as calm, so it was dropped. The flood came back at once, all of it late. Nothing was taken in that round, so the next window began at four messages, and took 260 ms to grow. A window now stays while its node is short of time. Those seeds then delivered 31,385 and 31,583 messages in 500 ms, for 15,539 and 14,655, and all of sixteen had over 29,000.

## Shards' windows again

The node above delivers all of 50,000 a second, and not all of 55,000. A trace of every review showed one cycle of about 330 ms. The windows grew to 2,480 in all, at which the wait crept up to its target of 15 ms. But a shard's message has only about 25 ms left when it arrives, so messages then began to be too late, each with a logged refusal that also has its plain neighbours logged. In that state the node gets through half as much, so the wait went on to 32 ms. Meanwhile each round of 10 ms could halve a window, although no cut shows for 30 ms. They fell to 470, and took 130 ms to grow back.

Thousands on time a second, of 100,000 offered, each on two seeds:

| | seeds 1, 2 | seeds 3, 4 |
|---|---|---|
| as it was | 39.5 | 32.4 |
| fixed windows of 60 to 100 each | 1 | |
| credit that moves at an even pace | 22.4 | |
| a wait of a sixth of the deadline | 43.6 | |
| of an eighth | 40.9 | |
| a sixth, and nearly expired messages refused together | 43.6 | |
| a sixth, and a mean of the use over several rounds | 44.8 | |
| **a sixth, and a round keeps 85% of a window** | | 44.2 |
| that, with the mean | 46.9 | 44.0 |
| that, and slow growth near the last full window | 45.8 | |

Fixed windows show how stable the late state is: expired messages move a stream on quickly, so its credit comes back as fast as ever. The mean gained nothing on the second pair of seeds, and was left out.

| offered | before | after | late reports, before and after |
|---|---|---|---|
| 55,000 | 36.3 | 49.0 | 0 |
| 250,000 | 28.9 | 38.3 | 640; 104 |
| 500,000 | 24.4 | 28.4 | 5,202; 1,835 |

**Ten times is still missed.** What leaves before the first credit is then 600 ms of the node's work, which reaches into the measured second. And the flooded node has its own share of the senders, whose refusals take about a third of its thread.

**One client's `send` cannot meet it.** At 80% of the node's capacity, sending takes 80% of that client's thread. That leaves 50 ns for each of 4 million refusals a second, and `send` must encode 1,000 bytes to give them back. Only a `send` that keeps no copy could, and that is `try_send`.
