# Changing a shard's members

## The problem

A restarted replica must hear from both others before it takes part. So one dead node and one restart halt a shard, and a dead node has to be replaced. The usual protocols assume that a disk remembers. Here any one may be old or empty, so a node may believe in older members, or not know that it has a seat.

## The design

One entry gives one seat to another node. Nothing changes until it is committed; then the new seats are a fact that anyone may pass on, and each replica keeps them beside its log. To the two that stay, the change is a restart of that rank with an empty disk, so the recovery protocol does the rest. `replication/seats.rs` has the four rules that make this safe.

Only this design was built. Two others were rejected on paper:

- **The latest members in the log count at once**, as in Raft. A node that restarts with an uncommitted change in its log would wait for a newcomer that never joins.
- **The leader stops counting the node that leaves.** Senders count followers' acknowledgements too, and each later leader would need the rule. Having that node itself stop acknowledging covers all of them in one place.

The price is that a shard has two working replicas from the entry until the newcomer has caught up, even when the node that leaves is healthy. A [learner](learner.md) now copies the state first, which shortens that to milliseconds.

The preferred leader is kept apart from rank, so `move` to a present follower changes no seat, and a replacement causes no second hand-over.

## What went wrong

- **Three wiped former members started the shard again.** A node that has left keeps the new seats on disk, which seemed enough. But draining three machines and reinstalling them is ordinary work, and a scripted test then showed two live copies of one shard. Now a shard starts from three empty disks only once all but one of the zone's other nodes have said where they last knew it to be. The first fix gave up asking after 3 s, which a partition would have defeated.
- **That fix had two holes**, and a scripted test showed two live copies through each. One former member with its old log and two wiped ones elected that log, so the zone is now asked whenever two of the three are empty. And a shard of a zone with under three nodes can move among the nodes that it borrows, so their zones are asked too; for the same reason `drain` overlooked such a shard. Former members that are *restored* from old copies still looked like a blackout, until the roll call in [restarts.md](restarts.md).
- **A stand-in that lost its disk stayed out for seconds.** It does not know whom to call, and its leader kept using the dead session. The leader now reconnects to a silent stand-in.

## Checks

The model check drives the real code with up to three spare nodes. The node that leaves keeps running.

| `tidegate-model replication` | Result |
|---|---|
| `--spares 1 --swaps 1 --restarts 1 --bad-disks 1 --epochs 1 --instant-syncs` | all 278,448 states |
| 600,000 walks with up to 6 changes, 4 restarts and 3 bad disks | 65 million steps |
| 200,000 walks with `--forced` (`go-on-without`) and no bad disk | 27 million steps |

None has a violation. Two early counterexamples were errors in the model, which counted the disk of a leader that was leaving.

Four mutants of the rules are caught. Removing the newcomer's wait for both welcomes is not, in 3,000,000 walks. That rule rests on an argument: a member answers the newcomer and hands over to it, loses the new seats in a restart, and recovers under the old ones without ever meeting the newcomer, who then uses the forgotten vote. `testing/model/tests/welcome.rs` tests only that the rule is kept. Asking the zone before a first start is tested in the simulator, not in the model.

The simulator's storms replace, drain and terminate nodes: 1,000 seeds passed at a4a1524.

## Drills

20 nodes at 52,000 messages a second, on one 32-core machine that had other work (load 32 to 98). Each figure is one run, and gives the stops on time. The first ext4 runs shared their disk with compilers.

| Scenario | Simulated | tmpfs | ext4 |
|---|---|---|---|
| `replace-dead` | 4,832 of 4,832 | 4,832 | 95.6% at 610e72a; 4,830 at a4a1524 |
| `drain` | 3,178 of 3,178 | 3,178, twice | 55.2% at 610e72a |
| `rolling-terminate` | 4,832 of 4,832 | 4,830 | 95.7% at 610e72a |

The ext4 run of `drain` broke a promise: 314 reports came late, amid 1,276 takeovers. No other run broke one. The busy disk is the suspected cause, since the same build lost no stop on tmpfs; that was not isolated. In the two runs with 4,830, both stops reached every recipient but were confirmed late.

## Adding a node

At first a new node needed a restart of every node in turn, and then of every client. A gateway that restarts misses stops, and one that was forgotten never hears from a shard that moves to the new node. Now nodes read the file again on SIGHUP, and each client asks one node twice a second for the entry after its last. Nodes do not pass entries to each other: a wrong one could then be removed only by stopping them all.

Trying it by hand showed a fault that the drill did not: a new client with an old file sent its first stop before it knew the leader's node, which caused a takeover. `connect` now waits for that answer.

`add-node`, `move-hot`, `drain`, `replace-dead`, `rolling-terminate` and `rolling-restart` each lost no stop in three runs on tmpfs, at d519b67 and 50e30dd. Three runs that shared their cores with compilers lost 14, 19 and 22 stops. No run broke a promise.
