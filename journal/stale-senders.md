# Senders that lack a set's new members

## The problem

Once `apply` can add a member to a set, a client with an old layout stops the others, has every outcome `Delivered`, and reports success while the new machine moves. No stop may wait for the layout, and a stop already costs too many datagrams.

## The check

| | A further letter to one shard (designed, not built) | The fence in every receipt (built) |
|---|---|---|
| Cost of an ordinary stop | One message, logged and receipted | One byte in each receipt |
| If one shard is down | A whole stop fails, and `braked` with it, if that shard was asked | Any other shard of the set answers |
| Actors' broadcasts | The same letter, and a logged way to send again | None needed |
| Alarms, and actors' loops over `members` | Not covered | Covered |
| A change waits for | The shards of the set | Every shard |

The first column is reasoning. The nodes' announcements of their layout would have cost no byte at all. But they say what a node has, and not what its shard's log has, and the argument needs the log.

A stale client holds its outcomes back until it has the layout. Programs that count reports, as the drill's client does, would otherwise have seen a full count of successes first.

The follow-up keeps the first send's time and deadline. A fresh deadline would stop more machines, but a client cannot tell a stop from a resume, and nothing may run late. A stop that is too late still trips.

**An empty set.** The design refused such a broadcast, since no receipt comes. That broke a test of what 0.5.0 does. So one letter now goes to a slot that no actor has, and its `NotAMember` carries the fence.

**The price.** With no quorum in any shard of a set, `not_braked` used to give nobody once every known gateway had the trip. It now gives `(other members)`: a lone replica cannot know what the rest have agreed.

## Following

| Question | Chosen | Why |
|---|---|---|
| A file may number actors otherwise than the nodes do | The handshake still refuses it, and the client starts again from what they run | Dropping the digest was planned. A client could then have sent by its own numbers before it had fetched theirs. |
| `Client::directory` lends a reference | Lent directories are kept; `current_directory` is not | The bindings ask for every send, and would have kept four for each change. |
| Decoding a version | On another thread | The I/O thread hands trips over. |
| Reading the file again | Only for addresses that are new in it | Asking all of a file's nodes after a blackout would open a session from every gateway to every node. |

Four bugs, the first and third found by existing tests:

- A client that only asked its seeds followed the layout too, and swapped its living seeds for the first nodes, which were gone.
- A client from a seed would have gone back to the step of a node that lagged.
- A new node that had started from edited files could answer first, and was believed. A test of `up` failed 4 of 8 times, and 0 of 5 once agreed versions came first.
- Each purchase made `status` unhealthy for a minute, since the new machines' default stops found no gateway. The example's next step waited 47 s for that.

**Wrong guess:** that the swarm of applies tested the check. With the check taken out, its first 20 seeds passed, since its stopper was never cut off for a whole change. With cuts of up to 9 s, 9 of 12 seeds fail without the check, and 0 of 20 with it.

## Figures

All are from test builds, on 32 cores with a load average of 50 to 90.

| | Method | Result |
|---|---|---|
| Stops during changes | `two-zones-apply` on real processes, cut to 30 s, a tenth of its messages and half of its stops; one run, with 5 changes begun and 6 other faults | All 1,519 braked and confirmed in 20 ms, and no violation. 64 other operations failed, 55 of them with deadlines of 50 ms. |
| Other promises | The swarm's seeds 400,000,000 to 400,000,599 | 3 failed: [steps-1](bugs/steps-1.md) |
| The example's year | On two cores; the second of two runs | No ping of a crane in service failed, and the longest gap was 0.06 s. A change of rules took 0.9 s, and of the fleet 3.3 to 4.6 s. |
| A stop from a new `send` process, 9 actors | Median of 11, after one change | 53 ms with the first file, 79 ms with the present one, 75 ms with a seed |
| The same, 5,003 actors | | 168, 231 and 203 ms |

The year's first run halted a zone: it lost a rack 1.6 s after another node was replaced, while stand-ins shared that rack. It now waits until `status` lists no shared domain.

The present file is the slowest way in, since it is refused, visits, and connects again. A handshake that also took the present file's digest would spare that. It was not built.
