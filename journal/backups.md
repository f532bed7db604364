# Backups as one cut

## The problem

Up to 0.7.0 a backup needed the whole port stopped, and copied tens of megabytes of log space for each node, however small the state. Copies that were made node by node [disagreed about the past](restores.md), and nothing on a disk said that it had been restored on purpose. Six open bugs came from that: admitted-7, admitted-10, mounts-7, tokens-4, seats-3 and vaults-3.

Most of the cut was first built in commit 60e17934, which never landed. Figures that are marked "then" are from that tree, and were not measured again.

## The cut

Every envelope already carries a number that spreads as a logical clock does: the *era* of wide groups. So a cut is a Lamport snapshot at a chosen era. A client plans it with every leader, and then begins the era. Each leader copies its state before it acts on anything of that era. The other options were weighed on paper.

| Choice | Rejected | Why |
|---|---|---|
| The cut's number is the high half of the era. | A field of its own, announced by the layout. | No byte is added before the first backup, and no vote is needed. A node compares one integer for each envelope. |
| The era stays a `u64`. | A struct of two halves, as then. | Logs already have it as a number, and only `net/eras.rs` needs to know the halves. The struct changed a dozen files for nothing. |
| The era is logged behind the cut. | Checking afterwards that no node has restarted. | A node that is down cannot be asked, and may have spoken in between. |
| Every replica keeps a copy. | Only the leader, as in 0.8.0. | That holds the old bytes of three times as many actors. But with one copy a large backup [never ended](bugs/0.8.0/limits-7.md) during a rolling restart. |
| Large bodies are encoded only when they are fetched. | All at the cut. | A copy of the state shares its bodies, so the first change to each copied it whole. Then, with 600 planners of 1 MB, keeping reversed changes cut a node's growth from 59 MB to 13. |
| A client's later cut counts only with a proof under the nodes' key. | Believing any client; believing only operators; bounded steps. | One broken client could use the numbers up. Any client carries causes between shards, so all must be heard. A restarted node can be any way behind, so no bound is safe. |

The proof is under the 64 bits that a rotation of the key keeps. So it also shows which cluster a file is from, before and after a rotation. The earlier tree signed the file with the operator's key, and needed an option after every rotation.

## The restore

It writes directories while the nodes are stopped, as etcd's does. Uploading to running empty nodes would spare copying the file to each machine, but needs a state in which a node neither serves nor starts shards. Each seated member gets the same snapshot, marked as a copy, so the rest is the recovery that 0.7.0 has for copies: default stops, holds and closed interlocks. A true cut would not need the interlocks closed, but the yard has moved on since the backup, so an operator has to compare it anyway.

| Choice | Rejected | Why |
|---|---|---|
| The file is read twice, and the second time one shard at a time is written. | Reading all states into memory, as then. | Memory would grow with the whole cluster's state. Now it is bounded by the four shards whose parts can alternate. |
| Checkpoints and empty rosters are written directly. | Opening a store for each directory. | That makes 30 MiB of segments and several threads for each node, and waits on a full disk where a command should fail. |
| The layout does not go back. | Bringing the backup's layout back, as then. | It would revive keys and retired nodes, and running clients would have numbers that mean something else. |
| Old data is moved aside, and marked as a copy. | Deleting it; leaving it unmarked. | It may be newer than the backup. Unmarked, it counted as a stray when it was put back, and the shards waited: a test found that. |

## The identity

A disk from before a restore looks, node for node, like the survivor of a lost disk, which must serve ([mounts-7](bugs/0.6.0/mounts-7.md)). No weighing of logs can tell them apart, so a restore gives the nodes an identity that the handshake compares.

It is ordered, and its number is a time. An unordered one would leave a client with whichever side answered first. Machines cannot draw it by themselves, and a hash of the file would be the same for two restores of one backup, so the operator gives it.

Outside tests (by a model) had found three bugs in the earlier tree's version. Each came from a process that acted on too little. The present design is smaller, and acts less:

| Then | What went wrong | Now |
|---|---|---|
| A node that was left out moved its data aside and started again. | One zone was restored while it was cut off. The serving zone gave up its data, and had nobody to catch up from. | A node never gives up data. It stops, and says what to do. |
| Such a node remembered nothing. | It served again at its next start, if the restored nodes were down. | It writes `left-out.txt`, and refuses to start. |
| A client took the identity of the first node that answered, and was ended if two had a later one. | After a blackout the first to answer was the one old disk, and every new client was ended. | A client has no identity. It uses the nodes of the restore that prevails among the answers so far, and turns when that changes. Clients already outlive a restore of copies, so this needed no new state in the protocol. |
| An empty node had to stop and start again to take the identity. | A node that a program starts needed a second start. | A node with no data follows, as a client does, and is no witness. |

It takes two witnesses to overrule others, since one node may be restored by mistake, and can serve nothing alone. Other rules were weighed on paper:

| Option | Why not |
|---|---|
| A majority of all nodes decides. | With two equal zones, one of them restored, both would serve. |
| Nodes that were left out serve on. | Clients follow the later restore, so no stop would reach their machines. Stopping makes the gateways brake. |
| The identity is also kept in `layouts/`. | A node would know an old disk with no packet. But a trial restore that shares the directory would bar the real nodes, and undoing a restore would need a further step. |

What is left: three nodes of a shard that are all left out, and reach no two restored nodes, serve on. No packet tells them, so nothing can. The manual's first step is to stop every node, and `restore` refuses while any answers.

## Telling of it once

A disk counts as a copy until it sees a commit. So a second election just after the first found the restore again, with no fault at all: 5 of 12 seeds of the readers' swarm logged one twice, and that test had been loosened to allow it.

The earlier tree remembered, for each run of a node, the elections that had weighed its copy. A crash between the election and its commit still told actors twice. Now the disk itself notes the stem of the election that took it for part of a restore. If the candidate's log has entries of that stem, the first of them has the restore, and that disk raises no doubt again. Whatever puts the disk in doubt anew clears the note: a start on a copy, damage, a log that is set aside, or an order to go on alone. The swarm is strict again.

A test that cuts the power at each quarter of a millisecond after that election found a halt too. The leader had seen the commit and was no copy any more, while both followers still were, with shorter logs. That looked like a node that was left out of a restore, and the shard waited for an operator. The same note ends it: a disk that this log's own election has weighed only lags.

The actors' hook reuses the first turn: the actor counts as not started. That already holds back plain messages, timers and groups. A timer would have come after some of them.

## Results

**The swarm** (`crates/tidegate/tests/turns/backups.rs`) takes each backup among kills, pauses, cuts, lossy links and power cuts of a zone, beside groups, chains of messages and a shared interlock. It then restores it. Seeds 1000 to 1499 passed at 698aa45e, with two backups each: 1,000 restores with no torn group, no turn without its cause, no delivered turn lost, no interlock over its limit, no move before a resume, and each actor told once. Seeds 2000 to 2039 passed after the later fix to the election. CI runs four seeds. With the era taken out of envelopes the same swarm finds torn groups, lost causes and a broken interlock, which a second test requires.

**Telling once.** With the note of the election taken out, the readers' swarm and the test of blackouts both fail, the second at 0.75 ms after the election.

**Beside a load.** Four cores could not carry `two-zones-equipment` on real processes: 1.4% of its stops were on time, in one run with 20 nodes on a host at a load of 200. So the whole scenario ran in the simulator, and a smaller one on real processes: 6 nodes, 20 machines, 50 stops a second and 15% of the other traffic, for 60 s on a tmpfs. None had faults. Each row is one run.

| Run | Backups | Each took | Stops on time | Slowest stop | `position` | `proximity` |
|---|---|---|---|---|---|---|
| Simulated, whole, 30 s | 30 | | 2,987 of 2,987 | 4.3 ms | 100% | 99.992% |
| Real, smaller | none | | 2,995 of 2,995 | 7.5 ms | 100% | 99.990% |
| The same, up to 1.8 MB | 10 | 0.1 s | 2,995 of 2,995 | 6.9 ms | 100% | 99.987% |
| The same, 102 MB | 3 | 0.8 to 0.9 s | 2,995 of 2,995 | 9.2 ms | 99.951% | 99.985% |

The last row has 2,000 planners and no control run, so its 0.05% of `position` may or may not be the backups'.

A wrong guess: both real runs with backups had only 62% of their lifts on time, and the control had all. That looked like the backups' doing. Four short runs then showed it once with a backup and once without. It fits a first start that was held by mistake, a bug of that build which was fixed meanwhile; the runs were not repeated on the fix.

Under `peak`, with 200 nodes on one disk, five of seven backups failed then, and that load also collapsed with no backup. That was not run again.

**Sizes and times** are in [the manual](../docs/backups.md#taking-a-backup). A restore of 600 MB in six shards took 555 MB, which is its bound of five shards, so that run does not show the bound's gain.

## Found on the way

- The largest envelope left no room for the proof in its header. Found by reading.
- A restored directory had no `token.txt`, so its node took it for data of 0.6.0 and kept a former layout. Found by listing a directory after a trial by hand.
- [vaults-3](bugs/0.6.0/vaults-3.md) was expected to end with the identity, and does not.
