# limits-2: a host that has stalled once is sent eighteen times its packets, and stays down after the load has ended

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang.
- **Takes:** 80 nodes with light traffic between all of them. Five nodes share a core, and are paused for 6 s. Each arriving packet costs that core 220 µs, which is 15% of it in calm. That cost is a model, made by a real-time process that taps the packets. It stands for about a twelfth as much at 1,000 nodes, if the flood grows with the senders.
- **Seen:** the host gets 660 packets a second in calm, and 12,000 during the pause. The part from far nodes grows from 230 to 8,000. Ten seconds after both the pause and the load have ended it still gets 6,700 to 7,500. From 2 s after the pause, 0% to 12% of its stops with 200 ms are confirmed.
- **Cause:** confirmed by patches. Each sender paces itself alone, so the sum grows with the cluster.
  - Each stream repeats or asks five times a second (`stream/outbound/mod.rs:64`, 702), to all three replicas, for as long as a message is unsettled. That is up to a minute, so streams add up.
  - Each repeat calls `doubt_replicas` (line 741). That starts handshakes with all three, four pings a second for a minute (`net/detour.rs:91`), and two more copies of each frame through the followers (line 123).
- **Same mistake elsewhere:** in the run of 1,000 nodes, the four nodes that sent most were each the first after a dead host. They sent over four times the median. Not traced.
- **Likely fix:** one back-off for each silent node, over repeats, doubts, pings and detours, which grows with the cluster. [`back-off-from-silent-shards.patch`](../../collapse/back-off-from-silent-shards.patch) only shows the cause.

  | Switch | Most packets a second | Stops pass again after |
  |---|---|---|
  | none | 12,500 | not within 10 s |
  | `backoff` | 8,400 at a cost of 170; 5,800 in a run whose calm rate was half | 6 s; 2 s |
  | `nodoubt` | 9,700 at a cost of 170 | 4 s |
  | `backoff+pings` | 9,000 | not within 10 s |
  | `backoff+nodoubt` | 7,100; 6,300 and 4,600 at a cost of 170 | 4 s; 2 s and 3 s |

  So even both together do not keep the 2 s at the script's cost.
- **Runs:** 5 of 5: two at 220 µs, two at 170, and one with 120 nodes at 120. One of those at 170 was well after 5 s. Control 0 of 2. With `--free` the packets rise as much, and it is well at once. It also recovered when the host only dropped what was over three times its calm rate, and when the tap had no real-time priority.

Test: `testing/bugs/run.py limits-2` is expected to fail.
