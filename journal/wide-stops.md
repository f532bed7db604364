# A stop through each zone

## The problem, and the roofline

One sender made a packet for each node, and read about four from each. In the simulator, with two cores a host and 50,000 packets a second, its 1,000 packets take 8 ms to make and 20 ms to leave. The last machine braked after 29 ms, and after 59 ms at 20,000 packets a second. Nodes and gateways were idle meanwhile.

With two paths to each of 100 zones the least is 200 packets, of which the first 100 brake everything: 2 ms on that link, and three hops.

## Options

| Option | Verdict |
|---|---|
| A shard in each zone logs the stop, and sends it on | Not built. It is another sender, so send order is lost, and a brake would wait for a commit. |
| One `Detour` for each shard | Not built. Ten frames repeat the payload and fill two or three datagrams, and a detour makes both ends ping each other. |
| Relays that pass the sender's own frames on | Chosen. Streams already give order and exactly-once over any path, so relays keep no state. |

- A zone's frames are packed as the first, and how the others differ: under 300 bytes for ten shards.
- Every zone gets its first copy before any gets its second.
- Relays keep no link fresh. They ask for a sample as the stop comes, which costs a round trip, and nothing while no wide stop is sent.
- Vouchers are not gathered. They would save one hop of six, for four times the bytes.
- A repeat goes straight, so no fault of relays costs more than its wait.

## Results

The first figures are from the tree of commit 60e17934, where this was first built.

`terminal-stop-200` at each size, simulated with two cores a host, 250 to 500 µs a hop and 50,000 packets a second. Medians in ms, of 4 to 19 stops.

| nodes | straight: braked, confirmed | through relays |
|---|---|---|
| 80 | 3.5, 4.5 | 2.4, 5.0 |
| 200 | 6.8, 9.4 | 2.9, 5.4 |
| 1,000 | 29, never | 7.6, 10.6 |

So relays start at 64 shards. The straight runs on 1,000 nodes also had `broken_admission` three times and once, which was not traced.

`terminal-stop` adds all of `thousand`'s traffic, 25,000 packets a second, a dead relay and a paused node. In its one run, of 20 minutes, all 31 stops braked all 6,300 machines: after 12.8 ms at the median, and 17.0 at most. 26 were confirmed within 20 ms. Two wide groups were accepted and missed in the warm-up.

### On 0.8.0

A simulated second of 1,000 nodes takes over two minutes of one core, even with a tenth of `thousand`'s traffic. So these runs have that tenth, and there are two seeds and not five. In each a relay dies, and in the first a node pauses too. The second has [deputies](dead-zones.md).

| `terminal-stop` | Seed | Braked in 20 ms | Median, slowest | Confirmed in 20 ms | Zone stops' brakes: median, slowest |
|---|---|---|---|---|---|
| 3 s | 70101 | 16 of 16 | 9.6, 13.4 ms | 15 | 1.8, 5.1 ms |
| 0.6 s | 80211 | 6 of 6 | 8.4, 13.3 ms | 6 | 1.8, 2.7 ms |
| the same on 37a9d457 | 80211 | 0 of 6, with 39,939 default stops | never | 0 | 1.9, 3.1 ms |

`terminal-stop-200`, with the hosts and links of the first table, braked 16 of 16 stops after 2.9 ms at the median and 3.8 at most. It confirmed them after 5.4 ms. A stop to fewer than 64 shards takes the path that it always took.

### Under the whole load

`terminal-stop` with all its traffic, a warm-up of 0.4 s and 1 s measured. A relay is dead from 0.1 s to 0.9 s, and a node is paused from 0.5 s to 0.8 s. A run takes 8 minutes of one core and 11 GB, so each seed ran once, on the build of its hour.

| seed | relays | braked in 20 ms | median; slowest, ms | confirmed in 20 ms |
|---|---|---|---|---|
| 90101 | the zone's first two | 3 of 3 | 9.7; 11.5 | 3 |
| 90102 | the same | **9 of 10** | 10.3; 25.1 | 4 |
| 90102 | two that share no shard | 10 of 10 | 10.2; 16.3 | 2 |
| 90103 | the same | 6 of 6 | 10.8; 11.8 | 1 |
| 90104 | the same | 4 of 4 | 13.0; 16.2 | 0 |
| 90105 | the same | 2 of 2 | 9.2; 11.3 | 2 |

The miss is [relays-1](bugs/relays-1.md). Every zone stop braked. Four of these runs had one or two accepted misses, and 90104 also five late reports. All those that were read came in the warm-up, when the load meets links that are not open yet.

## On one machine the sender is not the limit

We expected relays to bring `terminal-stop-200` within 20 ms on 32 cores. None of 104 stops braked in time. A stop costs about 0.6 ms of processor time for each machine, with its three replicas and its gateway, so 1,260 take 32 cores about 23 ms. The profile is flat: the kernel has half, and no function of ours over 2%. The brakes alone are about a third of that work.

A trace of 70 nodes on 11 cores, the same ratio, shows the order. The first nodes to run finish their whole stop, commands included, while the last have yet to read theirs. So we tried to put all brakes first. Single runs, with five stops a second:

| | nodes, cores | braked | default stops | takeovers |
|---|---|---|---|---|
| straight | 70, 11 of a busy machine | 7 of 32 | 1,693 | 147 |
| through relays | | 13 and 31 of 32 | 997, 238 | 37, 9 |
| and a higher real-time level until a node's trips and entry have left | | 12 and 12 of 32 | 10,720, 11,214 | 327, 324 |
| the same, until its trips have | | 13 of 32 | 11,829 | 219 |
| through relays | 200, 32 of a quiet one | 0 of 104 | 10,928 | 301 |
| and a raised thread is not lowered while it queues | | 0 of 55 | 5,850 | 129 |
| and it yields before its sync | | 0 of 55 | 47,613 | 1,053 |
| or before its turn | | 1 of 55 | 42,161 | 990 |

None was kept. Going breadth first makes every commit as late as the last. Then the repeats and takeovers of every shard fall due, commands expire, and the default stops are still running when the next stop comes. With two levels, standbys also took over from threads that were only preempted, 627 times.

What could work is half the cost for each machine. With a deadline of 100 ms, so that nothing fails, 70 nodes on 11 cores braked after 18.6 ms at the median and confirmed after 22.5.
