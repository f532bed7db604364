# Changing actors and sets while the cluster serves

## The problem

[Agreed versions](logged-layout.md) could change nodes and rules. Buying a carrier still took a full stop, and an edit of the nodes' own files was a second way to change the layout. Telling an edit from an old file had gone wrong three times.

## Numbers

A file is numbered from the top, so raising a `count` renumbered all below it.

| Option | Why or why not |
|---|---|
| Allow only appending | It needs no new code, but refuses the edit that users try first. |
| Renumber the finished `Cluster` by name | It cannot tell an actor that the file has moved from one whose place merely shifted, and `[[set]] zone` would filter by the wrong homes. |
| Start the builder from the running cluster (built) | Each name keeps its number, and an entry that contradicts a place is refused. |

A file that leaves an actor out is refused. Read as an order to retire, any old file would destroy state. An actor of a withdrawn change loses its name but keeps its slot, since names are positional and the next try may put it in another zone.

The builder now knows which shards are new, and keeps them off retired nodes. So `founding.rs` and `appended.txt` went.

A shared rule's identity includes its keepers, which default to its scope. So buying a carrier would have emptied the lanes' interlock. Working keepers out needs the program, which the command may lack. A node reports them when it vets a version, and the next version records them.

## Steps

| Designed | Built | Why |
|---|---|---|
| A step waits for the affected shards. | It waits for all. | Any actor or alarm may address a set, and neither carries a check. With every shard past the fence, only clients can be stale. The price: a zone that is down blocks changes of actors and rules elsewhere. |
| A fence needs no new term. | Every step is a new term. | Decoded actors hold the directory, and a leader drops them only with its term. The price was up to four hand-overs and returns of every shard, so this was [later undone](steps-within-a-term.md). |
| Three steps | Up to four | A sender that is a step behind would get `Retired` or `Forbidden` for a leaver. So leavers stay reachable for one more step. |
| The fence waits 3 s. | 1.5 s | It only spares senders a second round. |
| The command leads. | The nodes do. | A dead command left both rules files in force. The next step is a function of the last, so any node can propose it. |
| An added member of a changing set is listed. | It enters like a joiner. | That protocol already waits out the rolls that lack it. |

A shard logs the step before anything that it brings, and a node whose layout is behind that does not lead. Later actors are declared in the log, since a follower may lack the version.

Of the design's list of things to delete, these stay. None is a way to change the layout. The design could drop them because it had a layout shard, which would have logged these facts too.

| What | What it does now | What deleting it would take |
|---|---|---|
| `register.rs` | It records that a shard has run, so that three empty disks do not start it again. | A version says that a shard exists, not that it has run. Nodes on empty disks with the first files would agree on version 1 anew. |
| `Wishes` | It holds drains and places in each shard's log, as in 0.5.0's data. | As versions, they would need the votes of half the cluster. A zone that is cut off could no longer drain a node. |
| `follow_edits` | It passes a set's open stop to the trips that replace its own. A step's rules are its only source of edits. | Every edit of a trip would have to stop the set, or else lose its stop. |
| The founders' notes | They tell a listed member with no history from one that has left. | The first version takes no steps, and a shard on empty disks has none to take, so both would run members unstopped. |
| The digest in a client's Hello | It is of the first version, and never changes, so no `apply` shuts a client out. | A program for 0.5.0 numbers actors by its own file. With another file it would stop the wrong crane. |

Three were switched off in turn, under 53 tests of stopped sets and empty disks. Without the register 3 fail, without `follow_edits` 3, and without the notes 6. The other two rows are by reading.

A node could also have run `apply` by itself when it starts with edited files. That keeps 0.5.0's procedure, but needs the same guess as before. Only `up` does so, and only for files that no version has recorded.

## Wrong guesses

An independent test on real processes found all but the last.

| Guess | What happened | Now |
|---|---|---|
| No sender has an older list of a new set. | One had it from a change that was then withdrawn. Its stop skipped a member and reported success. | A withdrawal fences the sets that it removes. |
| A step can wait until nobody is entering a set. | A candidate that is let in again may not finish entering during the fence, so the fence never ended. | It waits only for the change's own members. |
| A warning will do for a machine with no trip. | It drove in a stopped zone. | Its endpoints are barred, as after a restore. |
| A retired holder of an interlock is a documented limit. | The lane was closed for good, and `status` said healthy. | A trouble, and `release` frees the place. |
| A second `apply` can wait for the first. | It then undid the first, and both succeeded. | It fails. |
| A zone is retired while it runs. | One that had burnt down could not be given up. | `apply --gone` |
| Nodes have a version's parts before they vote. | Without a vetting, 1,000 simulated nodes did not finish in 30 s. | Parts spread as a tree, and each node works out the next step itself. |

## Figures

Adding 100 machines to a cluster with six on each node, in the simulator, with no processor time and no vetting (`APPLY_NODES`, `applies::a_hundred_machines`), one run each. Of each time, 1.5 s is the fence's wait. The two changes were measured only together.

| Nodes | Before the tree | With it, and derived steps |
|---|---|---|
| 200 | 4.3 s | 2.6 s |
| 1,000 | over 30 s | 4.8 s |

`bench/applying.py` times the command on real processes while 20 ms stops are sent to one zone, with no other traffic. The 200 nodes had a release build and a quiet 32-core machine, for three runs. The 20 had a test build and a load of about 75 from other work, for one.

| Change | 200 nodes | Stops that failed | 20 nodes, busy machine | Stops that failed |
|---|---|---|---|---|
| None | | 0 of 508 | | not run |
| Buy 100 machines | 4.7 to 4.8 s | 0 of 164 | 3.2 s | 1 of 30 |
| Change a rule's window | 2.9 to 3.0 s | 0 of 77 | 1.4 s | 0 of 15 |
| Move a crane | 7.1 to 7.2 s | 0 of 171 | 5.2 s | 1 of 49 |
| Retire a crane | 5.4 to 5.5 s | 0 of 136 | 3.1 s | 0 of 35 |

The swarm (`APPLY_SEEDS=0..600`, `swarm_of_applies`) passed 8,580 changes and 1,010 withdrawals among kills, power cuts, pauses and partitions of nodes and zones. Of 18,000 stops 16,636 reported success, 5,443 of them from a sender that was behind.

| Planted bug | Seeds that fail |
|---|---|
| A new actor runs from the first step | 16 of 16 |
| No default stop | 4 of 16 |
| No fence is logged | 8 of 96 |
| No step waits for the shards | 1 of 16 |
| Keepers are not recorded | 0 of 16, since the old interlock lingers while it is closed. A pinned test fails. |

So the four seeds of an ordinary run surely find only the first.

## Faults aimed at each step

`testing/bugs/fuzz/steps.py` makes eight changes on real processes: 6 nodes grow to 16, with 118 gateways and about 1,000 messages a second. It ran once for each step, fault (2 s) and victim (node 0, node 3, the command), with a release build of 9a8161a8 on a machine at a load of 48 to 69. All 108 faults began within their step.

| In 27 runs | Result |
|---|---|
| Changes | All 216 ended. The slowest `apply` took 9.7 s, with its fault and its gateways' start. |
| Stops of the set that changes, within 200 ms | None of 2,468 failed or skipped a member. |
| Stops of another set, within 20 ms | None of 22,646 failed. |
| Stops from a button that was paused through a change, within 2 s | None of 189 skipped a member. All 27 after a retirement reported `retired` for that machine. |
| Other traffic, within 300 ms | All 452,920 delivered |
| Rules and gateways | No rule lapsed in 4,560 probes. Only the retired machine's gateway ended. |

The checks fail when the files have a wrong set, window or interlock, or the wrong key is revoked.

**Wrong guess:** that the command's lines would do to aim by. It left out a step in 8 of 72 changes that had several, so some faults never began. The script now reads the nodes' logs.

## Left open

- 0.5.0 stored no members of fixed sets, so an upgrade cannot refuse a new one. It gives them all their default stop. One with no trip is not stopped, as in 0.5.0: a bar would halt every program that has no trips.
- An actor's state cannot move to another zone's nodes.
