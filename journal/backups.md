# Backups as one cut

## The problem

A backup needed the whole port stopped, and copied a gigabyte for kilobytes of state. Copies of a serving cluster [disagreed about the past](restores.md), and nothing on a disk said which history it was from. 41 bug notes come from that.

## The cut

The design had the layout announce a cut's number, which then spread in a new field of every envelope. But envelopes already carry a number that spreads in just that way: the *era* of wide groups. So a cut is a Lamport snapshot at a chosen era. The other options were weighed on paper.

| Choice | Rejected | Why |
|---|---|---|
| The era is the cut's number. | A field of its own, announced by the layout. | No byte is added, no vote is needed, and a client that sends too high a number only makes the cut come sooner. A node compares one integer for each envelope. |
| Leaders are first asked to plan the cut. | Cutting at any rise. | Wide groups raise the era too. If they overtake a plan, the next is eight times as far ahead. |
| The era is logged behind the cut. | Checking afterwards that no node has restarted. | A node that is down cannot be asked, and may have spoken in between. |
| Only the leader keeps a copy, and a lost one begins the backup again. | Every replica keeps one. | That would hold the old bytes of three times as many actors, to save a few seconds. |
| Large bodies are encoded only when they are fetched. | All at the cut. | See [memory](#results). |

A broken client could use the eras up, which stopped all backups, until [cuts got a number and a proof of their own](bugs/eras-1.md). Up to the next backup it can still end the passing of wide groups in that way.

## The restore

It writes directories while the nodes are stopped, as etcd's does. Uploading to running empty nodes would spare copying the file to each machine, but needs a state in which a node neither serves nor starts shards. Each seated member gets the same snapshot, marked as a copy and with no mark of the time, so the rest is the recovery from a blackout. Gateways are written as having left: as crashed ones they would undo a resume when they attach.

The identity is ordered, and its number is a time. An unordered one would leave a new client with whichever side answered first. Machines cannot draw it by themselves, and a hash of the file would be the same for two restores of one backup, so the operator gives it.

| First try | What was wrong | Now |
|---|---|---|
| A node gives up its data once any two nodes have a later restore. | An independent test (a model) restored one zone while it was cut off. The serving zone then moved its data aside, and had nobody to catch up from. | That takes two members of each of its shards; two of its zone failed the same test. Otherwise it stops, and keeps its data. Serving on was rejected: clients follow the later restore, so no stop would reach its machines. |
| The identity is also kept beside the keys. (Dropped before it was built.) | A trial restore that shares the keys' directory would have made the real nodes give way. | Each restore has its own copy of the layout there. |
| Clients go on after a restore, as they do after copies. (Likewise.) | Their layout can be newer than the restored one, and its numbers be given to other actors. | They are disconnected. |

One zone cannot be restored alone: that is the restore from different moments which the cut is there to end.

**What could not be deleted.** Ancestry, rivals and stream epochs guess which disk is from which history, and a new identity makes that needless for backups. But `go-on-without --accept-loss` takes one shard back while the rest runs on, and copies that are put back by the manual of 0.5.0 must stay safe. Both need all of it.

## Machines without a trip

The runtime knows no message that stops their actors, so it bars their endpoints instead. Refusing the gateway's attachment was simpler, but would leave it with no signal and drop the resume's own command. The bar is checked where a command is applied to the state, so a provisional turn from before the backup meets it too.

The hook reuses the first turn: the actor counts as not started. That already holds back plain messages, timers and groups. A timer, as `joined` uses, would have come after some of them.

A disk counts as a copy until it sees a commit, so a second election just after the first found a second restore, and the hook ran twice. We first took that for harmless. The swarm then met it with no fault at all, in seed 3. A copy is now weighed once in each run of its node. A review (by a model) found that too wide: a member that goes on alone becomes a copy again within its run. With one spare, that loss then stopped no machine. So that order forgets what was weighed.

## Rolled-back volumes

A snapshot keeps creation times, so only something outside it can tell. Nodes now count in two places. A whole virtual machine takes both back, and then looks exactly like a power cut. Stopping all machines after every power cut was rejected, since it would also tell actors of a restore that never was. `restore --in-place` is the order for that case.

## Machines that are set up anew

Three of them, with an old file that lists only themselves, have the files, disks and packets of a new cluster. The only complete fix is an order for every first start, as CockroachDB's `init`. Every script that follows 0.5.0's manual would then hang. Instead the real cluster sends beacons to the one node that every first start needs. That costs 15 datagrams a second, and half a second at that node's first start. If no beacon gets through, the shards still run twice, and `nodes_unknown` says so once one does.

## New clients

A client takes the identity of the first node that answers. An independent test (a model) had that be the one node with an old disk, after a blackout. Every client that started then was disconnected once the others were up. One that no shard has served now turns to the later restore, if its numbers for actors are those that it began with, or the backup's.

## Results

**The swarm** (`turns/backups.rs`) passed seeds 1000 to 1499, after the change below 2000 to 2799, and after the last fix 3000 to 3599, with two backups and restores each. With the era taken out of envelopes, 98 of 100 seeds fail: 95 have a turn without its cause, 79 a torn group, 17 an interlock over its limit, and 33 one that lets nobody in. That a start reads the era from the log has a test of its own.

**Memory.** A copy of the state shares its bodies, so the first change to each copied it whole. That is up to a third of a node's state, where a tenth was the aim. The leader now keeps reversed changes, and makes bodies 4 MiB at a time as they are fetched. With 600 planners of 1 MB on six nodes, on a machine at a load of 80, the most that a node grew fell from 59 and 33 MB to 13 and 5. The time stayed at 4 to 5 s.

**During drills,** just before 9f2f7f53, one run each of `bench/backups.py` on 32 cores. The manual has the backups' own figures. Shares are in percent, and the last column is the time that the host withheld cores.

| Run | Backups | Stops confirmed | `position` | `proximity` | Withheld, s |
|---|---|---|---|---|---|
| `two-zones-equipment`, with its faults | 3 | 95.1 | 98.9 | 97.5 | 42 |
| Without faults, 207 MB | 2 | 100 | 98.4 | 99.99 | 26 |
| Without faults, 2 GB | 2 | 99.96 | 94.0 | 99.98 | 4 |
| The same | none | 99.88 | 93.1 | 99.99 | 22 |
| `peak` | all 3 failed | 0 | 0 | 0 | 884 |
| The same | none | 9.5 | 3.1 | 1.8 | 256 |

So at 2 GB the backups cost nothing that shows, but neither run keeps every stop and 99.9% of control. The first row has no control; on a machine at a load of 90 it confirmed 99.92%. `peak` collapsed with and without backups, which was not traced. Later runs are under [backups-1](bugs/backups-1.md).
