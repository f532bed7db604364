# The figures of 0.3.0

These stops end at the actor: no drill had gateways yet. [Performance](../docs/performance.md) has the figures of today.

Unless a section says otherwise, figures come from a virtual machine with 32 AMD EPYC cores, 125 GB of memory and one ext4 disk, which all nodes share. Builds are `--release` and run as root, links are encrypted, and logs are synced. With `--data /dev/shm` a tmpfs stands in for separate disks.

```sh
tidegate drill scenarios/NAME.toml --data /dev/shm --json report.json
```

- The code is e73500f unless a row names another commit, and 0.1.0 is the tag `baseline`. Every run of a listed commit is given. [journal/](.) has the runs on the way there.
- **stops**, **lifts** (valid ones), **control** (single messages) and **rest** (normal and bulk) are % on time, rounded down.
- Latencies are in ms. A percentile reads "failed" if more operations failed than it leaves out.
- **cores** counts nodes, clients and the handlers' own work. **MB** is the largest node.
- **late** counts `late_report`. **excused** counts reports that were late because the sender was not running or its zone had a fault.
- A **busy host** withheld half a core or more from the machine, on average. Such runs are much worse.

## Targets

| scenario | target | result |
|---|---|---|
| `peak` | no violation; 99.99% of stops, p99.9 of 10 ms; 99.9% of lifts and control messages; 99% of the rest; 100 MB a node | **met** in all three runs |
| | 99.9% of groups | **met** over all groups; **missed** for those of 300 alone: 98.8% to 99.4% |
| | one datagram a message | **missed**: 1.03 to 1.04 |
| `peak-faults` | no violation; 99.99% of stops; no zone without a whole stop for 100 ms; the shares of `peak` | **met** in its one run, but for 99.75% of the groups of 300 |
| `peak-dense` | the shares of `peak` on 8 cores | **missed**: 9.5 cores or more |
| `overload` | a backlog of 50,000; every stop on time; only bulk refused as overloaded | **met** in all three runs |
| | no accepted message missed | **met** for single messages; one accepted group aborted in one run |
| | worker 85% busy | about met: see below |
| | stop p99.9 within 2 ms of `two-zones` | **missed** on tmpfs: 6.7 to 11.0 against 4.6 |
| | the same at ten times the flood | **missed**: 1 stop and 95 of 360,000 control messages failed |
| `plain` | 150,000 a second per core | **met** |
| | 99.9% on time at 1,000,000 a second | **missed**: 77% to 85% |
| `two-zones`, `two-zones-faults` | no violation; no failed stop | **met** in one run each |
| `wide-group` | no failed stop and 99% of groups during the pauses | **met** in one run of two |
| `thousand` | the full rate, and a stop to the whole terminal | **missed** on real processes |
| 200 separate machines | 99.9% of stops | **missed**: 99.0% to 99.4%, about what a bare probe gets there |
| | 99% of all other traffic | **met**, but for the groups of 300 |

## The peak on 200 nodes

`peak` offers 400,000 messages a second to 200 node processes for 60 s, on tmpfs and an otherwise idle machine. `peak-faults` does so for 310 s, through a kill, a pause, a power loss, two partitions, an empty disk, a stalled disk and an old disk.

| run | late | excused | stops | stop p50, p99.9 | lifts | 50 ms messages | groups of 300 | rest | on time a second | cores | per core | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 0 | 0 | 100 | 2.8, 7.1 | 99.97 | 99.98 | 99.4 | 100 | 400,135 | 23.3 | 17,200 | 76 |
| | 0 | 0 | 100 | 2.8, 7.2 | 99.96 | 99.97 | 99.4 | 100 | 400,132 | 23.3 | 17,200 | 74 |
| | 0 | 0 | 100 | 2.7, 5.1 | 99.97 | 99.98 | 98.8 | 100 | 400,126 | 21.8 | 18,300 | 75 |
| `peak-faults` | 0 | 0 | 100, of 31,218 | 2.8, 5.7 | 99.97 | 99.98 | 99.7 | 100 | 399,987 | 22.3 | 17,900 | 121 |

0.1.0 ran at other times. Its three runs of `peak` for 20 s had 71% to 97% of stops and 78% to 99% of lifts on time, 115 to 73,138 late reports, and carried 131,000 to 181,000 messages a second on 30 cores. A fourth, on a busy host, had 43% of stops. In `peak-faults` it lost 761 stops and had 39,393 late reports.

A probe that only sends the packets and syncs took 26.4 cores for the same rate, and landed all of its 6,142 stops (p99.9: 3.5 ms). It has no actors, encryption or failover, ticks every 5 ms, and is not part of this repository. [journal/tick.md](tick.md) and [journal/per-message-cost.md](per-message-cost.md) say where Tidegate's time goes.

**The peak leaves a quarter of this machine free, and suffers when it has less.** On a second machine, whose host withheld a little processor time, four runs of 20 s at a3b80b6 had 100%, 100%, 100% and 98.6% of stops on time, with no violation. Nodes that are starved of cores can make reports late, mostly in the first second of a load. [journal/strain.md](strain.md) has those runs.

## On separate machines

200 virtual machines with two cores each, a round trip of about 2 ms, an MTU of 1,500 and ext4, with `drill-host --real-network`. Their traffic goes through tunnels, whose processor time is not counted, and which hold packets up for 10 ms or more every few seconds. Each set of machines differs, so the probe ran for 20 s before and after on the same ones.

| run | stops | the probe's stops | stop p50, p99 | lifts | 50 ms messages | groups of 300 | rest | on time a second | cores | MB |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak-faults` | 99.41 | 99.02, 99.49 | 6.9, 18.0 | 99.97 | 99.97 | 97.7 | 99.99 | 399,936 | 35.0 | 127 |
| `peak-faults`, afe03d9 | 99.20 | 98.17, 98.88 | 7.6, 19.0 | 99.95 | 99.93 | 93.1 | 99.82 | 399,462 | 38.1 | 134 |
| `peak`, afe03d9 | 98.96 | the same | 7.6, failed | 99.97 | 99.95 | 92.2 | 99.58 | 399,110 | 37.8 | 87 |

The probe has no faults injected, and took 35 to 36 cores. Of the 182 stops that failed in the first row, 167 reached every recipient in time and were confirmed late. [journal/real-machines.md](real-machines.md) traces them.

**The second row reported one violation:** a lift with no fresh confirmation. It was at the very edge of its 150 ms, and that check took no account of the 50 µs steps by which a host follows the drill's clock. Such a step is the likely cause, but the record is gone and it is not proven. The other two rows had no violation. Some [checks are weaker](../docs/internals/drills.md#across-hosts) across hosts.

**Twenty machines** of the same kind. At 397f9dc, `two-zones` had all 1,961 stops on time (p99.9: 11.0) on 4.3 cores, and so had 0.1.0 on 4.4. The probe had 99.5%.

This version broke no promise there under real faults:

| check | faults | result |
|---|---|---|
| [the audit](../docs/internals/audit.md), 100 s | partitions, pauses, clock steps, loss, a capped disk, power cuts, a wipe | 226,156 deliveries |
| the audit, 100 s | power cuts of four machines, of a zone, and five times of all; wipes | 186,584 deliveries |
| the audit, 140 s | a machine destroyed and replaced, partitions, loss | 234,875 deliveries |
| `two-zones`, 60 s | as in the first row, with no wipe | 99.35% of stops on time |
| `two-zones`, 60 s | power cuts of three machines and of a zone, a wipe, a split | 80.5% of stops. It excused 49,113 late reports and left 11,121 messages `Unconfirmed`, so it is weaker evidence |

## The peak on 12 nodes

`peak-dense`, on tmpfs, with no violation. Three runs of 5 s at 86eed43 took 10.2, 10.3 and 9.5 cores, alternating with 0.2.0's 10.8, 10.7 and 10.7. On a quieter day 0.2.0 had met every share on 8.9.

This version's three full runs were on a busy host. They took 12.2 to 12.3 cores, lost 6, 0 and 8 of 392 stops, and had 99.0% to 99.7% of lifts and 95% to 96% of the rest on time. Side by side there for 10 s, it lost no stop and carried 381,000 a second, where 0.2.0 lost 19 of 189 and carried 262,000.

## Twenty nodes

About 46,000 to 52,000 messages a second, one run each, with no violation.

| scenario | stops failed | stop p50 | stop p99.9 | lifts | control | cores |
|---|---|---|---|---|---|---|
| `two-zones`, ext4 | 0 of 1,961 | 4.0 | 9.2 | 100 | 99.99 | 4.7 |
| `two-zones-faults`, tmpfs, busy host | 0 of 8,496 | 2.8 | 11.7 | 100 | 99.99 | 4.9 |

**Many nodes on one disk.** This disk does about 20,000 syncs a second. With 80 nodes at the peak's rate on it, every stop of a 6 s run was on time. With 200, two runs lost 5 and 237 of 735, and a third had late reports. These were just before ff4cc2f; see [journal/slow-disks.md](slow-disks.md). Give each node a disk of its own, or drill with `--data /dev/shm`.

**Operating.** `add-node`, `move-hot`, `drain`, `replace-dead`, `rolling-terminate` and `rolling-restart` each had three runs on tmpfs with no failed stop and no violation, at d519b67 or 50e30dd. Three runs beside compilers lost 14, 19 and 22 stops. At 50e30dd, `overload` had all 1,961 stops on time with and without `--watched` (p99: 6.2 and 6.3).

**Thirty minutes.** `two-zones` at 5830430 on ext4, while builds and other drills shared the machine and its disk, had no violation in 83 million messages. The disk held 592 to 616 MB throughout. For the first 20 minutes the largest node had 56 to 73 MB, and 259 of 119,902 stops failed. Then other drills filled the disk: memory rose to 110 MB, and 97.2% of all stops were on time.

**Recovery**, at b9a355d, one run each on tmpfs, with no violation. The longest outage outlasted the fault by 213 ms in `two-down`, 107 ms in `split`, and 645 ms in `blackout`.

## A flooded node

`overload` offers one node six cores of bulk work for 14 s, on tmpfs. The two versions alternated. **Worker busy** is the % of the whole 20 s in which that node's planning worker ran handlers; 77% there is about 85% while the flood lasts. `two-zones` on tmpfs had a stop p99.9 of 4.6 at 0ec425b. No run had a violation.

| run | stops failed, of 1,961 | stop p99.9 | backlog | control messages failed | accepted, then missed | worker busy | cores | MB |
|---|---|---|---|---|---|---|---|---|
| | 0 | 11.0 | 60,629 | 24 | 1 group | 77 | 5.3 | 241 |
| | 0 | 7.3 | 61,211 | 14 | 0 | 77 | 5.1 | 239 |
| | 0 | 6.7 | 61,098 | 8 | 0 | 76 | 5.2 | 218 |
| 0.1.0 | 1 | 18.1 | 56,529 | 220 | 415, and 3 groups | 62 | 7.1 | 306 |
| | 0 | 14.1 | 57,914 | 95 | 9 | 67 | 6.6 | 282 |
| | 0 | 15.0 | 57,613 | 289 | 9 | 67 | 6.6 | 285 |

This version's failed control messages all came too late, as they do in the simulator when a packet is lost. Lifts that their rule held are not counted as missed.

`overload-tenfold`, one run: no violation and 1 failed stop (p99.9: 17.4), with a backlog of 59,743 and 313 MB. It refused 2 control and 3 normal messages as overloaded.

## Other traffic

Twelve nodes for 8 s on tmpfs, at c35b4c8, on a busy machine. [Overload](../docs/overload.md#trying-it) describes the scenarios. None of these runs had a violation.

| scenario | stops failed, of 422 | other traffic |
|---|---|---|
| `one-tick`, `megabytes`, `long-handlers`, `large-states`, `medium-states` | 0 | at most 4 control messages failed |
| `actor-stops`, `many-workers`, `slow-handlers`, `flooded-failure` | 0, of 422 to 1,563 | bulk is refused or superseded; `slow-handlers` lost 1 lift of 132 |
| `hot-actors` | 0 | 2 lifts of 131 failed |
| `short-bulk`, 28dc935, idle machine | 0 | 7 of 120,182 were refused, and none missed after acceptance |
| `lossy` | 0 | 28 of 12,075 control messages failed |
| `bursts`, `far` | 2 each | 3 and 18 control messages failed |
| `huge-bursts`, 359065e, idle machine | 1 | no bulk was refused, and 512 of 65,000 normal messages were |
| `heavy-payloads` (270 MB a second), 28dc935, idle machine | 0 | 2 control messages, 4 of 132 lifts and 5 large messages failed |

`wide-group` has 80 nodes, and includes a cut of 30 of them for 2 s. At f064406 no stop or group failed during its pauses; 177 of 2,473 stops and 14 of 123 groups failed around the cut. This version's one run was on a very busy host: 146 stops failed besides the cut's 178, and 32 groups in all. Neither had a violation.

## A thousand nodes

A thousand processes take 14 to 23 cores when idle, so one machine carries very little. At e5fc710, with a 15 ms tick and 0.2% of `thousand`'s rate, all 312 stops were on time. With the default tick it collapses at 1%. A stop to all 6,300 actors was on time in the simulator, and in none of 17 real tries. A stop to all 1,260 pieces of equipment on 200 otherwise idle nodes was on time 41 times in 41 at 87ff42e (median 11.4), and on 400 nodes never. [journal/scale.md](scale.md) has the runs.

## Plain messages, and other systems

`plain` sends 64-byte messages from one client to 4,260 actors on three nodes, each due within 20 ms. These runs change its `rate`, and last 4 s (6 s at 1,000,000) on tmpfs. None had a violation.

![Share of messages on time against offered load](on-time.svg)

| offered a second | on time | cores | on time a second per core |
|---|---|---|---|
| 250,000 | 100 | 1.1 | 222,000 |
| 500,000 | 100 | 1.9 | 266,000 |
| 750,000 | 88.8 | 3.2 | 209,000 |
| 1,000,000 | 76.5, 84.3, 85.3 | 3.2, 3.1, 3.3 | 237,000, 276,000, 258,000 |
| the same, 0.1.0, alternating | 66.2, 70.2, 49.1 | 3.6, 3.5, 3.5 | 185,000, 198,000, 141,000 |
| 1,500,000 | 44.6 | 3.4 | 195,000 |

Above 700,000 to 850,000 a second the nodes' I/O threads are full, and the excess is refused. The `tidegate` command uses `tidegate::Heap`, as [a node binary of your own](../docs/deploying.md#building-a-node-binary) can.

[`bench/peers`](../bench/peers/README.md) offers the same work to three servers of Valkey or NATS JetStream. Run one after the other on an idle machine, Valkey had 100% on time at 100,000 a second (42,562 per core) and 74% at 125,000, and Tidegate 0.2.0 100% at 500,000 (183,000 per core). Run again beside this version, Valkey met a busy host, and had only 88% on time at 75,000. JetStream, measured beside 0.1.0, held 50,000 a second in memory (5,200 per core) and 5,000 synced (870).

That is not Valkey's best. Another harness, with evenly spaced arrivals and pinned cores, found these rates to hold 99.9% on time in three runs of 20 s. It is not part of this repository.

| system | a second | per core | copies | synced | duplicates removed |
|---|---|---|---|---|---|
| Valkey 9.1 streams, `WAIT 1` | 125,000 | 50,500 (66,300 over 5 s) | 2 of 3 before the sender's answer; may be handled sooner | no | no |
| JetStream 2.15 in memory | 50,000 | 5,400 (7,800 over 5 s) | 2 of 3 | no | for 30 s |
| JetStream 2.15, synced | 5,000 | 900 | 2 of 3 | yes | for 30 s |
| Erlang/OTP 25 distribution | 200,000 | 306,000 | 1 | no | no |
| Zenoh 1.10 | 2,000,000 | 1,425,000 | 1 | no | no |

Zenoh and Erlang keep no copy, and carry more per core than Tidegate does. Tidegate syncs each message on two of three nodes, delivers it once and replicates the actor's state. Its figures also include encryption and a record of every turn, which the others' do not.

With priority dispatch written by the user, Valkey, Zenoh and JetStream in memory had no late stop in 1,020 under a flood on one receiver. When JetStream's leader was killed or paused, stops halted for 4.2 to 8.6 s, and nothing acknowledged was lost. Valkey's failover was not measured.

## Synchronizers

These are at 8240df6, on tmpfs, three seeds each, with no violation.

- `wide-rule` has one synchronizer over 300 actors on 80 nodes, and pauses a node every 3 s. All 7,368 stops were on time. 338 of 340 groups were delivered, and two aborted whole. The busiest node took 1.11 to 1.17 times the median's CPU.
- `many-keys` keeps 100,000 keys alive in one shard through pauses, kills and a wipe. All 11,993 stops were on time, the slowest in 7.7 ms. A form with 12,500 lifts a second to that shard lost 0 to 60 of 9,700.

`cargo run --release -p tidegate-examples --example cost` sends confirmations and lifts to 1,000 cranes on three simulated nodes for 10 s, under a single-use `requires`. CPU covers the client, all three replicas and the simulator. It is the median of three runs, which differ by up to 1.7 times. Datagrams are those that the nodes send: a rule on one actor adds no exchange, but what it remembers fills more of them.

| rules | 500 lifts/s: µs a message | datagrams | 10,000 lifts/s: µs a message | datagrams |
|---|---|---|---|---|
| none | 8.8 | 7,678 | 3.6 | 13,175 |
| one | 11.6 | 7,684 | 8.3 | 17,179 |
| 1,000, one for each crane | 10.8 | 7,684 | 11.6 | 23,171 |
| one, with 100,000 live keys | 14.0 | 7,755 | 12.0 | 16,669 |
| one, shared | 28.4 | 70,410 | 31.5 | 175,015 |

## Clients

`python/benches/interfaces.py --data /dev/shm` in 0.1.0: three nodes on loopback, logs in memory, Python 3.11, on a 32-core AMD EPYC that was busy with other work. Each cell has three rounds. Rust sends postcard and the others JSON, and the command line reads text that is already JSON.

| delivered a second (client CPU each) | small; load 35 to 39 | 1 MiB of text; load 35 to 96 | 10,000 numbers; load 85 to 136 |
|---|---|---|---|
| Rust blocking | 376k, 417k, 376k (3.9 µs) | 185, 164, 202 (1.7 ms) | 2,460, 1,918, 1,410 (0.17 ms) |
| Rust async | 435k, 424k, 388k (3.4 µs) | 137, 159, 31 (1.7 ms) | 2,014, 1,275, 1,804 (0.16 ms) |
| Python blocking | 160k, 193k, 205k (8.5 µs) | 190, 126, 233 (3.2 ms) | 160, 1,781, 1,400 (1.0 ms) |
| Python asyncio | 169k, 176k, 187k (9.2 µs) | 212, 110, 130 (3.3 ms) | 1,276, 1,167, 1,175 (1.1 ms) |
| command line | 204k, 193k, 206k (8.4 µs) | 204, 160, 189 (2.7 ms) | 1,357, 1,115, 1,038 (1.1 ms) |

CPU is the median round's. The rounds at 31 and at 160 a second failed to deliver 3 of 400 and 31 of 2,000. No other round lost any.

A stop is timed from the call to send, through the actor, until the endpoint holds the command: 500 a round, in ms. The first series is from a slightly earlier commit.

| | median; load 38 to 40 | p99 | median; load 88 to 112 | p99 |
|---|---|---|---|---|
| Rust blocking | 0.85, 0.82, 0.86 | 1.7, 2.6, 2.3 | 0.84, 0.78, 0.83 | 1.1, 2.1, 1.2 |
| Rust async | 0.88, 0.87, 0.93 | 1.6, 1.8, 1.6 | 0.87, 0.80, 0.78 | 2.0, 1.3, 1.2 |
| Python blocking | 0.77, 0.93, 0.96 | 1.3, 4.0, 3.6 | 1.03, 0.82, 0.83 | 2.4, 1.2, 1.1 |
| Python asyncio | 0.97, 0.98, 1.08 | 3.0, 1.7, 2.9 | 0.96, 0.87, 1.19 | 1.8, 1.4, 10.4 |
| `send` to `watch`, through pipes | 1.04, 1.14, 1.06 | 4.8, 4.4, 4.3 | 1.06, 1.15, 7.46 | 1.9, 1.6, 29.7 |

Beside a Python thread that computes, the median is 6.2 to 7.0 ms, and the worst stop took 404 ms at a load near 100.

At 50e30dd, Python carried 141,000 to 206,000 small messages a second, and its median blocking stop took 0.62 to 0.74 ms against Rust's 0.67 to 0.84.
