# Figures of 0.5.0 and 0.4.0 on one machine

The manual had these when 0.5.0 was released. [Performance](../docs/performance.md) explains the columns.

## Against 0.4.0

**On a machine that the peak fills, this release carries about two thirds of what 0.4.0 does, and fails more stops.** Nodes there refuse much to save a little, so a few percent of processor time cost far more in messages. [drill-1](bugs/drill-1.md) has what is known of the cause.

These are whole runs, in the order in which they were made, with fat link-time optimisation, on a virtual machine with 32 AMD EPYC cores and nothing else on it. 42022e6 lacks only the last three fixes of this release, and 804d330 about 35. [Earlier builds](figures-against-0.4.0.md) have their runs in the journal.

```sh
cargo build --release -p tidegate-cli
target/release/tidegate drill scenarios/NAME.toml --data /dev/shm --json report.json
```

`peak` has no fault, and 6,084 stops. **Withheld** is the core-seconds for which the machine waited for its host, over this drill and the next. **Missed** counts accepted operations that the checker excused as stalls. This release's checker is stricter, and its probes count among its cores.

| `peak` | withheld | confirmed | lifts | 50 ms | groups of four | on time a second | cores | takeovers | missed | broken |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 207 | 69.37 | 69.29 | 48.86 | 43.82 | 145,153 | 27.9 | 3,817 | 110,888 | 818 late reports |
| 42022e6 | 8 | 99.86 | 98.64 | 90.15 | 78.14 | 282,538 | 27.5 | 268 | 1,214 | 0 |
| 0.4.0 | 46 | 100 | 99.97 | 99.72 | 91.13 | 398,328 | 25.5 | 148 | 671 | 0 |
| 42022e6 | 34 | 99.34 | 97.53 | 84.78 | 73.31 | 244,716 | 27.5 | 402 | 1,683 | 0 |
| 0.4.0 | 18 | 99.98 | 99.95 | 99.64 | 91.99 | 397,928 | 25.4 | 139 | 473 | 0 |
| 42022e6 | 179 | 96.54 | 92.09 | 69.52 | 60.32 | 198,114 | 28.0 | 1,016 | 2,350 | 0 |

`two-zones-equipment` has a fault every one or two seconds, and 6,084 stops. No run broke a promise. The one that failed 725 stops is the one of 42022e6 from which the host withheld most.

| `two-zones-equipment` | stops not braked | not confirmed | on time a second | cores | takeovers |
|---|---|---|---|---|---|
| 0.4.0 | 0, 1, 0 | 0, 2, 0 | 45,740 each | 6.9, 6.8, 6.7 | 38, 46, 38 |
| 42022e6 | 0, 0, 273 | 0, 0, 725 | 45,740, 45,740, 42,591 | 7.1, 7.4, 11.2 | 39, 43, 534 |

**On a calm host, `peak-faults` carried 298,000 to 354,000 messages a second, and 0.4.0 390,000 to 399,000. It failed 3 to 9 of 31,218 stops, and 0.4.0 none.** These are whole runs of 310 s through eight faults.

| `peak-faults` | withheld | confirmed | lifts | 50 ms | groups of four | on time a second | cores | takeovers | missed | broken |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 136 | 98.37 | 97.76 | 90.87 | 79.55 | 312,060 | 27.4 | 2,149 | 77,093 | 215 late reports |
| 804d330 | 3 | 99.97 | 99.00 | 91.28 | 78.90 | 297,801 | 27.4 | 959 | 5,435 | 0 |
| 0.4.0 | 3 | 100 | 99.89 | 99.35 | 91.02 | 390,144 | 26.9 | 633 | 4,282 | 0 |
| 804d330 | 2 | 99.99 | 99.02 | 91.69 | 79.46 | 305,165 | 27.3 | 953 | 5,368 | 0 |
| 0.4.0 | 1 | 100 | 99.96 | 99.93 | 96.18 | 399,485 | 24.9 | 444 | 844 | 0 |
| 804d330 | 2 | 99.98 | 99.57 | 96.34 | 83.68 | 353,609 | 26.9 | 736 | 3,858 | 0 |

## Waitlisting by recent stalls

Whole runs on the same kind of machine, one each, of d519248 without and with [that change](../docs/internals/admission.md#when-processors-are-the-limit) (36d4b97). Both have the older checker. `plain` shares its figure for **withheld** with the drill below it.

| run | change | withheld | braked | confirmed | on time a second | cores | takeovers | missed | broken |
|---|---|---|---|---|---|---|---|---|---|
| `plain` | without | 94 | | | 178,936 | 3.6 | 0 | 256 | 0 |
| `peak` | | | | 84.08 | 116,211 | 30.2 | 2,748 | 197,024 | 625 late reports |
| `plain` | with | 271 | | | 422,065 | 4.0 | 0 | 0 | 0 |
| `peak` | | | | 0.14 | 5,796 | 30.0 | 4,861 | 5,672 | 17,822 late reports |
| `plain` | without | 3 | | | 376,396 | 3.9 | 0 | 0 | 0 |
| `two-zones-equipment` | | | 100 | 100 | 45,740 | 7.4 | 40 | 0 | 0 |
| `plain` | with | 12 | | | 643,188 | 4.1 | 0 | 0 | 0 |
| `two-zones-equipment` | | | 100 | 99.98 | 45,740 | 7.3 | 49 | 1 | 0 |
| `peak-equipment` | without | 47 | 99.65 | 94.43 | 109,855 | 31.7 | 10,068 | 1,043,266 | 268 lost brakes, 910 late reports |
| `peak-equipment` | with | 7 | 99.92 | 99.20 | 152,580 | 30.1 | 4,571 | 6,407 | 7 lost brakes, 379 late reports |

The change turns most misses into refusals. The host differed too much within each pair to say more. **`peak` collapsed in its one run with the change**, while the host withheld most, and the change has not been ruled out as a cause.

## One machine

A virtual machine with 32 AMD EPYC cores, where a tmpfs stands in for each node's disk. `peak` and `peak-equipment` offer 400,000 messages a second to 200 node processes. These runs are of c94dcbf, cut to 8 s with no fault, and have 823 stops each.

```sh
tidegate drill scenarios/NAME.toml --data /dev/shm --json report.json
```

| run | braked | confirmed | lifts | 50 ms | groups of four | on time a second | cores | per core | broken |
|---|---|---|---|---|---|---|---|---|---|
| `peak-equipment` | 100 | 99.75 | 95.5 | 82.5 | 77.3 | 206,556 | 28.3 | 7,300 | 0 |
| | 99.75 | 99.75 | 96.0 | 84.6 | 83.0 | 220,509 | 28.2 | 7,800 | 0 |
| | 99.87 | 99.63 | 94.1 | 77.2 | 74.0 | 201,022 | 28.5 | 7,000 | 73 late reports |
| `peak` | | 100 | 99.94 | 99.0 | 89.9 | 387,316 | 26.8 | 14,400 | 0 |
| | | 100 | 99.94 | 99.2 | 89.6 | 388,879 | 27.1 | 14,300 | 0 |
| `plain`, a million a second | | | | | | 947,187 | 3.7 | 255,000 | 19,991 accepted and missed |

Those misses blamed their handlers. One cause is removed in 2020fb3, and `plain` has not been run here since.

**The 1,260 gateways do not fit beside the peak on this machine.** They take 3.3 cores, and 0.7 when idle. The nodes then refuse nearly all bulk, and keep nearly all stops. In each run 7,000 to 10,000 accepted operations also missed while a node queued for a core. [The journal](wake-ups-and-profiles.md) says where the time goes. A profile-guided build saves about 13%, and is not used in these figures.

**`peak-faults`**, in one whole run at 4bb0bf2, confirmed 98.97% of 31,218 stops and 97.7% of lifts, with 325,324 messages a second on time on 27.3 cores. It had 347 late reports. The host withheld 160 core-seconds, and no stop failed during the last five of its eight faults.

**A host that withholds its cores makes it far worse.** At 7d97818 it withheld up to two fifths of their time. Two runs of `peak` then confirmed 80.8% and 98.6% of stops, with 345 and 10 late reports. Of four further runs of `peak` and `peak-equipment`, one never started, two did not end within 50 s, and one's figures were lost.

`two-zones-equipment` has a pause, kill or restart every one or two seconds. These runs are of 7d97818, cut to 20 s, with 1,961 stops each.

| variant | braked | brake p50, p99.9 | confirmed | lifts | broken |
|---|---|---|---|---|---|
| as it is, while the host withheld cores | 10.5 | failed | 9.3 | 7.5 | 2,094 lost brakes, 850 late reports |
| `trips = false` | 100 | 4.1, 9.3 | 100 | 99.7 | 0 |
| a resume 30 ms after each stop | 100 | 2.5, 11.1 | 100 | 99.5 | 0 |

In the simulator, at 7b4a4d0, each of the three braked and confirmed all 6,084 stops of a whole run.

## What each fix of 0.5.0 cost

| Change | Cost |
|---|---|
| Each pool has a `roster` of its segments, and each frame a witness | About 13 bytes a shard in each frame. Two more syncs to add or remove a segment. A lost segment makes all of a node's shards blank. |
| A shard's meta has its ancestry, and terms have 24 random bits | About 20 bytes for each election of all members, up to 128 of them. Histories that parted under 0.4.0 cannot be told apart. |
| A pair asks the member that is out for the time | It can serve 250 ms later after a boot. |
| `identity.toml` has marks of the cluster's secret | A rotated secret keeps 64 of its 256 bits. A directory of 0.4.0 has no mark until its first start. |
| Timers and alarms keep their origin | A row for each safety timer, about 15 bytes of log for each cancel, and 50 bytes in an alarm's hand-over. |
| Sets keep who is stopped by what, and shards that they have started | One more small change in the log for each recipient of a changing set's stop, and two for its resume. A join with a trip takes about 50 ms longer. |
| Gateways ask whether waiting commands still stand | Up to 40 questions a second to each replica, and their empty commits, in each of an endpoint's shards while commands wait. Each replica answers each gateway once a second. |
| A new leader takes on a backlog in slices | Ordinary sends to a shard wait until the inherited ones are taken on. A keeper learns a queue anew at 64 claims every 5 ms at best. |
| Replicas try each other's ports | Two or three small packets each 1.5 s, each way. |
| Frames go round a broken link, between leaders or to a client | Three copies of each frame while a leader does not answer. A client finds such a cut in up to 3 s. |
| Directories have `spare-*` files, which need no backup | About 40 MiB more on a file system that keeps space for root. |
| Room is counted for the whole node | Under heavy writes, a node's shards may catch up one after another. A follower that is swamped is left behind, so if another replica then fails, stops are confirmed only once it has caught up. |
| The schedule always keeps its items by actor | An insertion and a removal in a tree and a map, for each turn. |
| A shard's meta has the seats under which it last held its log, and `layout.txt` the zones | Up to 31 bytes. A blackout waits for a dead former member, or for `go-on-without`, if another node has a disk from its time. A first start waits for other zones' spares too. |
| Admission books the saving of states over 4 KiB, and leaves groups more time to spare | Bursts to large states are refused. A burst of groups finds about a fifth less room. |
| A directory notes the shards that were appended, in `appended.txt` | None. |
| An actor remembers all that its safety turns sent beside an open turn | Two more changes in the log, if that is to over 256 targets. |
| Each shard has two files `next-*`, which hold space for its snapshot and need no backup | By calculation 0.2 to 34 MiB a shard, and 18 MiB more on ext4, so a disk that is nearly full refuses ordinary work sooner. On a full disk a shard takes a snapshot after each 512 KiB of log. |
| A leader asks again for held messages that came on a poor clock sample | One more round trip for those. |
| Rules log when their cells open and close | One more change for each opening of a shared rule, and each closing of a rule on one actor. A snapshot keeps up to 65,536 openings and 16,384 closings. |
| An interlock keeps every safety message that holds it | Its memory grows with the stops that are not resumed. |
| A turn that sends one message to 256 or more actors logs it once | None known. |
| Confirmations of held commands go through all replicas | Three copies of each. |
| A client has a second stream for each priority and shard | A third sender can still queue behind two that have backlogs. |
| A node watches its jobs from one more thread | One more system call for each batch. |
