# How soon to take over, and by how many paths

## The problem

A stop that meets a dead leader takes the takeover delay and five hops: to the followers, bid, vote, entry, voucher.
A short delay deposes leaders that are only slow, and every path costs packets. Neither had been measured.

## Method

Four seeds of each scenario in the simulator: 9,947 stops of 20 ms, each to 63 actors on ten nodes. The rest of the
traffic is light, so stops make most of the packets.

| column | scenario | one way | loss | faults |
|---|---|---|---|---|
| stalls | `stalls` | 0.75 to 1.25 ms | 0.1% | 125 pauses of 30 ms |
| rough | `rough-faults` | 1 to 3 ms | 0.5% | one of each of eight kinds |
| rougher | the same, `network.jitter=4ms` | 1 to 5 ms | 0.5% | the same |

```sh
bench/sweep.py scenarios/rough-faults.toml --virtual --seeds 4 --jobs 8 \
    network.jitter=2ms,4ms cluster.takeover_delay=2ms,3ms,4ms,6ms,8ms
```

Each cell below gives failed stops, takeovers, and datagrams a message. The tick was 5 ms.

## What the traces showed first

| | stalls | rough | rougher |
|---|---|---|---|
| eeb65a9 | 2, 526, 2.32 | 25, 780, 3.33 | 120, 1,360, 4.03 |
| e150910 | 0, 496, 2.44 | 0, 452, 3.27 | 34, 1,329, 4.15 |

- **A candidate deposed itself.** If the vote took longer than the delay, it bid again in a higher term. The first
  vote made it leader, the second made its only follower ignore it, and the shard stood still until the next bid.
  A repeat now names the same term, and gets the same vote.
- **A follower voted against a leader whose entry it had just synced**, because the other follower had not got it yet.
- **A voter did not wait for its own candidate.** Its delay ran from the vote, which leaves no time for a round trip.
- **Only followers vouched.** After a takeover there is one follower, so the receipt took a sixth hop.

Two more showed later. When both followers' bids crossed, each voted for the other, and the later bid won a round trip
after the first could have. The one that is first in line now keeps its vote. And after minutes without a stop, the clock
bound had grown so wide that it lengthened the delay ([clocks.md](clocks.md)).

On real processes with a shared ext4 disk, each of the three late stops that were traced had waited 15 ms or more for
the followers' syncs. No takeover helps with that.

## The delay

| `takeover_delay` | stalls | rough | rougher |
|---|---|---|---|
| 2 ms | 0, 516, 2.68 | 1, 1,033, 3.26 | 33, 2,890, 4.00 |
| 3 ms | 0, 512, 2.47 | 1, 1,030, 3.25 | 37, 2,844, 4.02 |
| **4 ms** | 0, 496, 2.44 | 0, 452, 3.27 | 34, 1,329, 4.15 |
| 6 ms | 0, 478, 2.45 | 1, 120, 3.05 | 42, 579, 4.15 |
| 8 ms | 4, 466, 2.45 | 8, 68, 2.91 | 37, 131, 4.23 |

A follower never waits less than one and a half of its best round trips, so 2 ms and 3 ms are alike on the rough
networks. 4 ms stays: it is the middle of the range that loses next to nothing. The guess was that needless takeovers
would cost stops. They hardly do: on the rougher network twenty times as many cost none. There five hops and the delay
average 19 ms, and no setting helps.

A node whose ticks run late adds to every timeout, and added to this one too. With 200 processes at the peak, healthy
followers were seen to hold a stop for 18 to 34 ms without a bid. That addition now ends at a quarter of the stop's
deadline. In `peak` for 17 s, with 200 stops a second and three nodes down for 10 s, 38 of 3,472 stops failed at c6bd208
and 6 with the limit, in one run each. It cost 241 takeovers for 164, and 41% of bulk messages were on time for 66%.

## The paths

35def8d chooses these by environment variables, and the next commit reverts it. A repeat always goes to all three.

| first copies | vouchers | stalls | rough | rougher | median on rough, ms |
|---|---|---|---|---|---|
| **3** | **all three** | 0, 496, 2.44 | 0, 452, 3.27 | 34, 1,329, 4.15 | 7.8 |
| 3 | followers | 2, 494, 2.33 | 4, 393, 3.45 | 105, 1,392, 4.12 | 8.8 |
| 3 | none | 32, 495, 2.34 | 15, 407, 3.78 | 196, 1,355, 4.01 | 10.1 |
| 2 | all three | 3, 492, 2.36 | 7, 578, 3.09 | 35, 781, 4.13 | 8.5 |
| 1 | all three | 33, 462, 2.21 | 25, 58, 3.47 | 49, 110, 3.93 | 10.1 |
| 1 | none | 85, 452, 2.09 | 33, 66, 3.25 | 251, 118, 3.69 | 10.1 |

Every path stays. All of them cost at most 17% more datagrams than one. Three shards share a node's packet, so a
further copy is usually just a further frame, and a quick answer saves the repeats that a slow one provokes.

## When every disk is slow

A follower bid once a stop's entry had been uncommitted for 16 ms, or any entry for 250 ms. But a new leader needs the same
disks, and one sync more. In four simulated seconds of `two-zones`:

| each sync, ms | takeovers before, after | late reports that a stall excused, before, after |
|---|---|---|
| 7 to 14 | 251, 0 | 4, 0 |
| 10 to 20 | 402, 0 | 8, 0 |
| 30 to 60 | 400, 0 | 2,073, 0 |
| 100 to 200 | 400, 0 | 1,280, 0 |

Both waits now begin only when the follower has synced the entry itself, for the voter as for the bidder. That needs no
threshold. A leader that has not sent the entry is replaced as soon as before, and one with a stalled disk never needed
replacing, since its followers make a quorum. Stretching the delay by the measured sync time was not built: it learns only
after the first slow sync, and would also delay the takeover from a dead leader.

With syncs of 400 ms two takeovers were left. A bid on the safety lane had overtaken a heartbeat that lay unread on the lazy
one, and the voter took the leader for silent. A follower that waits for its own disk now allows one tick more.

## A client that the leader has never met

We had thought that a client that speaks only to followers cannot be told from a failed link, and so must cause takeovers.
But followers pass its stops on. The leader dropped them only because it had no session, and so no grant. A follower now
sends the grant along, which costs nothing in trust, since it could have taken over and used that grant itself. The two
followers' vouchers then confirm the stop.
