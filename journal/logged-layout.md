# The layout as agreed versions

## The problem

The files on each machine were the only truth. A year of operations, tried as a new user would, needed a full stop to buy a carrier and 14 restarts of 7 nodes to change one window. A revoked key went on working at a node whose SIGHUP was forgotten, while `status` said healthy.

## Where the versions are agreed

The design was an ordinary shard that logs the layout. It was dropped after reading the code, and was not built, so the first column is reasoning.

| | A shard of three | Every node votes (built) |
|---|---|---|
| Needs | Two of its three nodes, and after a blackout all three. One zone's outage blocks every revocation. | Over half of all nodes |
| Its own repair | Needs a spare, which may need a change of the layout | A version names the next one's voters |
| Copies on other nodes | A second mechanism | The same file |
| When calm | Heartbeats | No byte |
| Fits in | Shards are indices into a list that users append to | Its own crate and thread |

Changes are rare, so each is one round of Paxos with no standing leader. The command proposes, which spares an upload and a relay. A node that has accepted a version settles it if the command falls silent for a second.

Paxos assumes that disks keep their votes, and ours may be old or empty. [`proposal.rs`](../crates/layout/src/proposal.rs) has the two rules for that. The price is that three nodes, of which one is dead and another has booted since, [agree on nothing](bugs/0.6.0/known-21.md).

Unanswered: with half of the nodes out of reach, a revocation still needs the key file and a SIGHUP. Revocations only grow, so they could spread with no vote.

## How peers notice

The design put the version's number in every envelope's header. That is 2 or 3 bytes on headers of about 22, and the real-time boost tells an empty datagram by its size. Instead a frame goes first in each envelope until the peer has noted it. Nodes also tell about log N neighbours until those answer, since a spare may have no other traffic.

A version is a head and three parts, named by hash. A change of nodes moves no list of actors, and a client fetches only heads. That replaced the census, which each sending client took twice a second.

Neither a cluster id nor a backup's cut was added, since nothing would read them yet. `Announcement` is the place for the cut.

## Files stay, and went wrong three times

An edit and a restart must work with no quorum, as after a restore. So a node runs an edit at once, and it becomes a version when most nodes run it. The hard part is to tell an edit from a file that is merely old.

| First try | What broke | Now |
|---|---|---|
| The agreed version only in the data directory, since the unit can write nowhere else. The design had warned against it. | Three former members on old disks ran their shard again, and a delivered stop was lost. A restore revived a key. | A copy beside the keys. `apply` is refused where that cannot be written. |
| Files are an edit, whole, if they differ from those last settled. | A new `mtu`, or an old file that arrived late, brought back the rules that `apply` had replaced. | A version records what commands have replaced, and that gives way. Refusing such a start was tried first, but would keep nodes down after a power cut. |
| What a command has replaced always gives way. | A rule was taken out of the nodes' own files and applied. Putting it back with a full stop did nothing, and an unlocked lift was delivered. | Files that last matched the agreed version are an edit, whole. |
| Every process takes the agreed addresses. (Dropped before it was built.) | The audit's nodes, and any behind a relay, each have their own way to the others. | A version records former addresses, and only those are replaced. |

## Rules

`apply` takes the two steps that `next_rules` took by restarts. A leader keeps its term's rules and hands over, so `Router::begin` is still the only place that revises cells. A leader cannot just raise its own term: another may have been elected in between.

The handshake refused nodes with other rules, so one that missed both steps could never have fetched them. That check moved into the protocol, which lets only the layout's words through.

**Wrong guess:** that step 1 is over when every leader has both files. The swarm of rules broke that in 1 seed of 800 (832). A new shared interlock drops what it has heard until its keeper has every shard's promise. Restarts had always taken longer than that. Step 1 now waits for it, and seeds 800 to 3,199 passed.

**A second wrong guess.** At dc4e3bce, seed 10 had a command outlive an `atomic` rule's new window of 22 ms. A gathered group keeps the window that its keeper gave it, so a step was made to outlast any window that it shortens. That gap was real, but the seed still failed. Its files could not hold together, so it had made a full stop, of no length. The group was gathered at 1.657 s under 44 ms, all nodes restarted at 1.664 s, and a member ran at 1.670 s. The manual allows that, and the judge now holds such a group to its old window.

## Figures

| | Method | Result |
|---|---|---|
| One chain under faults | `LAYOUT_SEEDS=3000`, `layouts::no_two_versions` | No fork, and none of 36,821 confirmed revocations lost |
| A revocation on every disk | `LAYOUT_NODES`, `layouts::a_change_reaches`: simulated, no shards, no processor time | 0.19 s and 2 MB for 200 nodes; 4.7 s and 42 MB for 1,000 |
| Planted bugs, and the first seed that forks | The same test | No allowance for an old disk: 8. Ignoring accepted versions: 54. Ignoring promises: 590. No second round: 1,274. So the 40 seeds of an ordinary run find only the first. |
| 40 processes, 80 machines, test build, one machine with a load average near 100 | Two runs of three each, timing the whole command | `key revoke` 0.23 to 0.46 s, rules 1.2 to 1.3 s, a new node 0.4 s (one each) |
| A zone stop every 50 ms meanwhile, with a deadline of 1 s and no gateways | The second of those runs; the first lacked its endpoints | All 5,560 delivered. Their times were not taken. |

The command hands the whole head to every node, at 6.5 MB a second, so the time grows with the square of the nodes. For 1,000, let an `Accept` name a node that already has the version.

## What the three steps still need

- **Numbering by name.** `Plan::build` must take the parent version, keep its numbers and places, and mark what is gone. Then `layout.txt`, `keepers.txt` and `appended.txt` can go.
- **Widen `Head::can_become`,** which alone says what a running node may take, and move the cluster's digest out of the Hello as the rules' was. Until then a process with other actors cannot catch up.
- **Renew what is derived once:** routes, permits, contacts, rolls, `Briefings`, `Whereabouts`, and the `Directory` of programs and clients. `Client::directory` lends a reference, so it must keep old ones alive. A leader should keep its term's cluster, as it keeps its rules.
- **Steps.** `Version::steps_from` lists them, and `Node::has_taken_rules` ends one. But `apply` does not wait for silent nodes, which a fence must: it needs each affected shard's commit. Nodes do not finish the steps of a dead command.
- **Drains and places** are still in each shard's log.
- A node that starts from seeds after missing both the removal of a shared rule and its return with other keepers is refused by its `keepers.txt`. An empty directory mends that.
