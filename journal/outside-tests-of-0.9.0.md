# What outside tests found while 0.9.0 was made

Every tester was a model that had written none of the code. Each find repeats on the real programs, and passes with its trigger left out. Each has a file in [bugs/0.8.0](bugs/0.8.0).

## In 0.8.0 (7da2bb0e)

| Test | Aimed at | Finds |
|---|---|---|
| hands | gateways, shared endpoints and the C interface | 7 |
| wrench | operators' commands beside power cuts | 7 |
| mill | the core under load and faults, with a checker of its own | 2 |

The mill judged 166 rounds with 78 million sends, 1,103 faults and 3,559 takeovers, and no hard check failed. Its checker noticed 16 of 16 planted faults. One of its finds came from reading, and the other from a round that never ended.

## In the fixes

| Test | Aimed at | Finds |
|---|---|---|
| latch | the table of stops, and carried stops | 7 |
| safe | restores, holds, keys and layouts' tickets | 7 |
| ledger | ids, topics, groups and `watch` | 8 |

So the testers have not run dry: each found about seven bugs in under an hour, in code that had just passed its own tests.

## In the second landing

| Test | Aimed at | Finds | A machine moves, or is wrongly called braked | New with a fix |
|---|---|---|---|---|
| quay | 126486ea's gateways, lease and groups | 9 | 9 | 1 |
| berth | late stops, the back-off and quay's fixes | 5 | 4 | 2 |
| dock | `apply`, restores and backups | 5 | 1, and 1 loses changes | 3 or 4 |

The berth's record check of 3bb0684c had three runs on 264 nodes, with 209 faults, 41,949 sends, 638 stops and 9,738 moves. It found nothing, and noticed 13 of 13 planted faults. It has no groups, timers or shared rules. The dock took 220 backups under kills and pauses, and the 12 slowest restored whole. No tester has tried the changes to planning and batches, or the fixes of the berth's and the dock's finds.

## In the third landing

| Test | Aimed at | Finds | A machine moves, or a stop is wrongly called a success | New with a fix |
|---|---|---|---|---|
| tally | 48287d8d's core, and the record | 2 | 1 | 1 |
| cleat | its clients and connectors | 9 | 4 | 3 |
| winch | its operator's tools | 8 | 4 | 1 or more |
| bollard | the fixes of those, at 6099ad2e | 9 | 6 | 2 |
| fender | sliced steps and scheduling, and the record, at 035c203e | 6 | none, but one loses committed sends | 5 |

So the number has not fallen. Most are second cases of late stops or of layouts that go back, and five were in [one fix that was undone](bugs/0.8.0/fender-1.md).

The tally's record check had 239 rounds on 3 to 264 nodes, with 44.8 million sends, 1,921 faults and 189,000 groups, and noticed 38 of 38 planted faults. Seven rounds failed for [tally-1](bugs/0.8.0/tally-1.md), and others for four of its own checks, which it narrowed. It did not judge timing, and 2% of actors' reports were late under faults.

The fender ran that check again on 035c203e: 41 rounds, 8.6 million sends, 295 faults, and 38 of 38 planted faults noticed. **Two rounds failed,** for [fender-2](bugs/0.8.0/fender-2.md). The lists of sends were taken out, and nodes learned to catch up, only afterwards.

The winch backed up 1 GB from 100 nodes on one host, while one node a second was killed or paused. Each of three backups ended at its first try, and all 4,000 states came back right.

| Link | Backup | Faults | Restore |
|---|--:|--:|--:|
| full speed | 3.7 s | 3 | 9.4 s |
| 200 Mbit/s | 43.8 s | 43 | 10.7 s |
| the same, with pauses of 1.5 s only | 45.0 s | 46 | 8.8 s |

## What that taught

- **Fixes made about as many bugs as they had second cases.** Five of the ledger's eight were new, and 0.8.0 passed their scripts. Run each such script on the release too, since that tells the two apart.
- **An upgrade step can hide a bug.** [ledger-5](bugs/0.8.0/ledger-5.md) stood in the changelog as a change, and a test demanded it.
- **One fix was worse than its bug.** That of [vault-1](bugs/0.8.0/vault-1.md) let a trial overrule its original, and was undone.
- **Changed tests need a second reader.** [One](changed-tests-of-0.9.0.md) found eight that had become weaker.

## Leads that were only read

- Layouts' tickets travel beside versions. A change that retires witnesses, while one node never hears a ticket, might still allow a split.
- A read lease counts a replaced process's word. So a revoked key might go on reading at a node that hears only that one.
- An alarm that is no stop waits while its shared rule's keeper is parked.
- The halves of a restored cluster that have different voters may each agree on a version.

### Leads on stops, followed up

| Lead | Outcome |
|---|---|
| A replica withholds a late trip while there is no leader. | Shown and fixed: [cleat-3](bugs/0.8.0/cleat-3.md). |
| An edit that removes a trip closes an open one with no turn. | Shown and fixed: [late-5](bugs/0.8.0/late-5.md). |
| After a restore, only a message called `resume` ends a spawned actor's hold. | Fixed: [late-6](bugs/0.8.0/late-6.md). |
| A restarted replica passes a group whose machine is barred. | Not shown, since a gateway calls such a node at once. The guess that allowed it is deleted: a group now needs the gateway's own call. |
| A cut-off client's heartbeats with changing fields can push its stop out of its list. | Changed from reading, with no test. A full list now first drops messages of which it has a later one. |
| A trip with no sender merges with a predecessor's debt, so the shard hears too early that this is paid. | Changed from reading, with no test. Any debt with no sender now counts. |
| After a takeover, a shard repeats only the stops that have no final report. | That was [oracle-1](bugs/0.8.0/oracle-1.md), and is fixed. |
| A group cannot see a gateway that died in the last 3 s. | No bug. A gateway can also die after the vote, so no check closes that gap, and [the manual](../docs/groups.md#groups-that-move-machines) says so. |
| An actor that forwards a button's resume ends every lock-out. | No bug. An actor's resume [may end any unpaired stop](../docs/buttons.md#who-may-end-a-stop), and Tidegate cannot know why a handler sent it. Pair by a field for that. |
| The default stop after a crashed gateway's 12 s has no sender, so another button's resume ends it. | True, and not changed. No process that the shard can reach knows of that stop or its holder, and its sender was told `Unconfirmed`. The only cure would be to let no button resume after any crash beside a silent node. [The manual](../docs/brakes.md#limits) has the limit. |

Three of those on layouts were then read more closely. None was run, and none is fixed.

| Lead | What it takes | A fix, and its cost |
|---|---|---|
| Tickets | A replaced process lives on. A change retires the new run's witnesses, and reaches a node that has never heard its ticket. Two `apply` commands then run on the two sides of a partition. | Each node could cease to be sure whenever a voter retires. After a dead node of three is replaced, no change would pass until its successor runs. |
| The read lease | A cut-off node hears only a replaced process, or one whose disk was rolled back, and neither has the revocation. | Count only sure nodes, as a vote does. A zone with exactly half of the nodes would then refuse every read while it is cut off, if one of its hosts has booted or the cluster has over ten nodes. |
| Halves of a restore | The kept layout has far other voters than the backup's. The two sets are cut off from each other, and each is given an `apply`. | None. The backup's voters cannot know of the others, and those cannot wait for nodes that may be gone. |

The audit's node that [refused to start](record-check-of-0.8.0.md) after `add-node` was not reproduced. By reading, it was `Error::ForeignLayout`, which is meant for a copy that shares no address with the node's files. The audit's relay gave each node other addresses for all the rest. It now founds its cluster with the real ones.

## Checked again after the fixes

A model that had written none of the code ran the earlier testers' checks, unchanged, on 46e2b30f. That is before the release's last commits, among them several on stops. The host was crowded, with a load of 35 to 65 on 32 cores, so nothing here judges timing.

### The record under load and faults

The check records what clients, buttons, gateways and readers send and get back, while they and the nodes are killed, paused and cut off. It then judges the record against the promises. Each round has 40 s of load, and ends with a restore.

18 rounds ran (seeds 1 to 7, 11 to 15, 21 to 25, and 21 again), with 1.5 million counted turns, 418 faults of nodes and links, and 585 of other programs. **Seven rounds held, and eleven broke a check.** Three of the seven have no faults by design. No check of lost data, repeats or order broke.

| Check | Rounds | Cases | Verdict |
|---|---|---|---|
| `no_move_between_resumes` | 7 | 23 | New since 0.8.0. See below. |
| `reason_is_possible` | 7 | 32 | Decided by the changelog. Each is a group that failed as `NotAttached`, which the checker does not know. That the gateway was out each time was not checked. |
| `no_program_ends_by_itself` | 1 | 1 | Not explained. In seed 21 a button ended by SIGHUP, and its log stops where it was paused. No sender of that signal was found in the product or the checker. It did not recur with the same seed. |

In seed 15, which has no faults, 2 of 4,734 accepted messages also missed. The check counts that without failing the round.

**A repeated stop lifts the bar on commands.** Two buttons stop a machine, and one resumes. [The manual](../docs/buttons.md#the-latch-and-the-gateway) says that the actor's commands are refused from then until the last resume. But once the other button repeats its stop, they reach the gateway again. In all 23 cases, each remaining holder had stopped again since the last resume. A script of just those steps showed it in 3 of 3 runs, and in 0 of 3 both without the repeat and on 0.8.0.

`StopTable::add` does this on purpose, since the repeat sets the latch again. It takes a message that the interlock does not list, and a handler that does not read the latch. Such a handler also moves the machine before the first resume, in both releases. At that commit, neither the changelog nor the known issues had the change.

### The scripts of fixed bugs

102 scripts ran, and 100 passed. They are the 100 that the 96 fixed finds from before this release's work list, and two of the ledger's: on messages behind a waiting repeat, and on `--since`. Both failures failed again when rerun without the other scripts, and each bug's file says why:

| Bug | Why its script still fails |
|---|---|
| [admitted-19](bugs/0.8.0/admitted-19.md) | It sets `keep_ids_for = "2s"`. The fix changed only the default, which the script does not test. |
| [record-7](bugs/0.8.0/record-7.md) | The product is unchanged. The manual now allows what the script shows. |

### Not run

- The scripts' controls, the scripts of open bugs, and those of hands, wrench, mill, latch, safe and the rest of the ledger's.
- The record check's own test on corrupted records, and its checks of lateness as grounds to fail.
- Anything on more than one host.

## Timed against the release

Release builds of 7da2bb0e and 576d0035 ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else.

| | 7da2bb0e | 576d0035 |
|---|---|---|
| `bare rate=3000000 clients=2 secs=8`: million on time a second | 2.947, 2.998, 2.989 | 2.998, 3.001, 2.994 |
| 2,000 awaited sends: median, ms | 0.756, 0.866, 0.746 | 0.859, 0.874, 0.802 |
| Their 99th percentile | 1.005, 1.154, 1.057 | 1.224, 1.218, 1.129 |

The drill in the same runs found [late-1](bugs/0.8.0/late-1.md), which no test, script or count of instructions had shown. It should have run after each change to stops, and not once at the end.
