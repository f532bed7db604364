# Floods, jams and low rates

This is of [the refused work](refused-work.md). Most of it is in 0.7.0, and [what was left out](link-fixes.md) is listed with the figures of that code.

This follows [jammed-links](jammed-links.md). Figures are simulated unless they say otherwise. "Before" is 9373d929, and "after" f3681827. A scratch build wrote down every envelope with its frames and its wait, and had a switch for each change.

## A flood on narrow, lossy links

The test's scenario is the first second of a flood at 30 Mbit/s and 0.5% loss. It failed 24 of 600 runs, with late reports, late commands or late brakes. Traces showed four causes.

1. **The link's budget overlooked plain messages.** They are in no entry while they wait for their job. So once a log had any room, all that had waited in its streams was taken, and logged after all: 118 KB in one step. The next stop sent that ahead of itself, past the window, and trips queued behind it.
2. **Answers to a lagging follower passed the window.** It asked four times for 1,120 bytes, and got an entry of up to 57 KB each time. Their slices kept the node's heartbeats and commits waiting for 100 ms.
3. **A follower took that for silence,** while the slices were arriving. The takeover lost reports' turns, which made the late reports.
4. **Some nodes began with twice the true rate of bytes.** A round that meets no queue doubled the rate, and that happened in the cluster's first 40 ms. Probably a peer's first envelopes had all queued, so that it reported no wait.

The flood goes into the stops' own logs here. Each row adds to the one above, unless it says otherwise.

| | runs | failed | stops confirmed late, % |
|---|---|---|---|
| before | 300 | 17 | 5.1 |
| answers to a lagging follower wait for the window | 200 | 11 | 5.2 |
| plain messages count | 150 | 5 | 0.6 |
| slices stand for heartbeats (with the earlier repeat below) | 150 | 5 | 0.6 |
| **an unqueued round raises bytes by a third** | 200 | 0 | 0.1 |
| instead, a peer's first two words raise no rate (with that repeat) | 200 | 0 | 0.4 |

The last row carried a ninth less bulk. The second gained a point of control. The fourth took late reports from 6 to none.

After, 2 of the same 600 runs fail: one late brake, and three late commands. Neither was traced. 22 of 30,290 stops are confirmed late, for 867.

| dropped | why |
|---|---|
| parity for every sliced envelope over 8 KB | It hid the first cause in part. With that mended, it confirmed fewer stops and cost 8% of bulk. |
| a cap on a log's uncommitted bytes while the rate is low | It was our guess at the first cause, and overlooked plain messages just as the budget did. |
| a command's first repeat ignores past queues once other gateways have answered | Four traced late brakes had lost both the trip and the command. But once the queues were gone it gained nothing, and at 1,250 packets a second control fell from 87% to 83%. |

## A rate that stayed low

Of 500 seeds with short links, 2 refused groups 2 s after the shortage. Nodes still believed about 400 packets a second. At that rate one datagram fills the window, so none ever left behind another, and no sample could show that the link had widened. Two now leave together while no peer sees a queue. Both seeds passed with that alone. Letting trust expire was not built, since a narrow link that is idle would forget its limit.

Fresh seeds then showed a second way to keep such a rate, which is [open](bugs/swarm-6.md).

## Shared links

A quarter of `shared-hosts` on links of 9,000, with three seeds and 335 stops. A difference of five is chance. In the 25 ms before a late trip, its link had carried about 80 trips, 70 control packets and 50 commands.

| in a first form | not braked | not confirmed | normal, % | bulk, % |
|---|---|---|---|---|
| as it was | 47 | 77 | 65 | 29 |
| a: all below control messages sits out 30 ms after a trip | 39 | 61 | 73 | 37 |
| b: a queue of 8 ms refuses bulk | 43 | 62 | 68 | 5 |
| a and b | 37 | 54 | 76 | 5 |
| **and one of 14 ms refuses normal messages** | 24 | 47 | 47 | 6 |

The kept form refuses only at nodes that have lately sent a trip, and for 500 ms instead of 700, so that everything is back in time. It left 28 to 32 unbraked.

- The low thresholds on the mean queue, of 0.4 and 1 ms, then gained nothing: 32 without them for 30, with more normal traffic. **They are deleted.**
- Without sitting out a queue that peers report, or without bulk's later return, 39 were not braked. Both stay.
- Groups now plan 6 ms a hop after such a queue. None missed, for 3, which is weak evidence. It cost a point of groups.

These gained nothing, or lost, of 230 stops with 27 unbraked:

| | not braked |
|---|---|
| gateways keep a trip's answer for up to 25 ms | 27 |
| commands wait twice as long | 29, with twice the default stops |
| followers on shared links allow for past queues | 36, with no takeover |

We had expected most from the last. Perhaps a takeover helps there, since it moves the lead to the host that has two replicas.

## Below the calm need

`whole-load` at 1,200 to 1,500 packets a second, with eight seeds and 165 stops.

- **Any envelope from its node now stands for a leader's heartbeat on a full link.** A stop goes ahead of the heartbeats of other shards. Takeovers fell from 15 to none. A leader that commits nothing for 250 ms is still replaced.
- **A late receipt is no loss while links queue.** It had switched on echoes, which send each control message twice. At 1,500, normal traffic rose from 14% to 34%.

Nothing cured the late commands. Nearly all are of default stops, which follow when a few stops come together and their commands wait too long. These were tried:

| | |
|---|---|
| a follower that lags a little ranks with the log | Control fell from 84% to 72%. As it is, one follower can stay seconds behind on a full link. |
| bulk gives way at 1 ms of waiting for the window | no better |
| no shortened ticks while links queue | worse |
| a repeat adds the queue when it falls due | within chance |
| the leader's spare trip waits for the queue | within chance |

## A stop's datagrams

A leader tells its followers of a stop's commit, and 2 ms later passes gateways' answers to one of the same nodes. The first now waits for the second, until 3.6 ms after the stop came. A commit that is later than that is told at once.

At 20 stops a second with no limit, a stop adds 332 to 339 datagrams to `whole-load` in six seeds, or 336 on average. The same count gave 337 to 354 before, or 345. It covers 3 s with no warm-up, unlike the earlier count of 351. An entry for six machines has 1,600 bytes, a third of them history, and so still takes two datagrams.

## Results

Two whole runs of each, on fresh seeds, broke no promise:

| | braked | confirmed | control, % | normal, % | bulk, % |
|---|---|---|---|---|---|
| `stops-alone` | 122 of 122 | 118 | | | |
| `whole-load` | 121 of 122 | 116 | 99.8 | 98.9 | 8 |
| `many-stops` | 360 of 360 | 360 | 100.0 | 99.9 | 99.7 |
| `shared-link` | 122 of 122 | 122 | 100.0 | 100 | 99 |

`whole-load` at each limit, with four seeds of 2 s and 78 stops. Groups are left out of the shares. The figures before are in brackets.

| packets a second | braked | control, % | normal, % | takeovers | broken promises |
|---|---|---|---|---|---|
| 1,000 | 37 (37) | 64 (54) | 1 (1) | 0 (11) | 287 (432) |
| 1,500 | 77 (75) | 95.0 (94.4) | 36 (15) | 0 (3) | 13 (10) |
| 2,000 | 78 (78) | 99.2 (99.2) | 95 (94) | 0 (0) | 0 (1) |
| 4,000 | 78 | 100.0 | 99.9 | 0 | 0 |
| 8,000 | 78 | 100.0 | 100 | 0 | 0 |

At 1,000 the same stops alone brake 51, and have 21 late commands.

The whole of `shared-hosts` was run only before: 996 of 1,046 stops braked, and 32 promises were broken. Nothing here was measured on real processes.
