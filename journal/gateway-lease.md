# A gateway's word is a lease

## The problem

`braked` needs one node and the machine's gateways, and no quorum. So a node that is cut off with a gateway and a button can go on saying it, whatever the others have agreed since. Outside tests showed three ways, each in every run: a [standby gateway](bugs/0.8.0/admitted-7.md), a [new member](bugs/0.8.0/fleet-2.md) and a [new endpoint](bugs/0.8.0/fleet-8.md). The first still held 15 s after the takeover, where the manual said half a second. The oracle of stops failed 36 of 100 seeds under this rule.

## Options

| Option | Why not |
|---|---|
| Narrow the promise of `braked`. | A button's operator acts on it. |
| Compute it from the shards' lists. | The lone node's layout is as old as the button's. |
| Ask a quorum for each stop. | A zone that is down could never be called braked. |
| A lease, and always wait it out. | Every crash of a gateway would cost 12 s. |
| **A lease, and wait only for a node that is silent.** | Chosen. |

## How it works

- A gateway names its epoch in an answer to a trip only within 10 s of asking a question that a quorum has answered. It already asked that every second, to go safe.
- A successor's welcome lists the *relays*: the replicas and fallback nodes, and those that may have been either in the last 12 s. It calls each but the leader with the word that it already sent to fallback nodes. A node that has answered drops the old gateway's confirmations.
- It takes no move until all have answered or 12 s have passed, and only then asks for its default stop.
- The first gateway of a machine's further endpoint does the same, but owes a default stop only if a relay was silent for over a second, or had a stop that the log lacked.
- For a new member, each shard of the set answers once its gateways or its relays have the fence, or after 12 s.

Nothing new is logged, and no stored type has changed.

## What it costs

From the crash of a gateway to the first move, with a new gateway started at once and a resume every 10 ms. This is virtual time, in `growing::leases::a_crash_costs_a_wait_only_while_a_node_that_passes_on_its_trips_is_silent`.

| Silent | Wait |
|---|---|
| No node | 30 ms |
| A node of another zone that is no fallback node | 30 ms |
| A replica | 12.03 s |
| A fallback node | 12.03 s |

Before, it took 30 ms with a silent replica. A gateway that leaves with no open trip costs no wait. A stop's path gains two comparisons and no packet. A gateway's round gains the numbers of three nodes, and its first round a commit.

## Wrong guesses

- **That holding back moves for 12 s is enough.** A resume at 1 s, a braked stop on the island at 9 s, and the machine moves at 12 s. So the default stop comes after the wait.
- **That a node remembers the successor.** A restart forgets it. So a gateway confirms nothing to a node that has started since its last proof.
- **That a node's answer clears it.** The oracle found a node that answered a new endpoint's gateway as its cut healed, before it had told the leader of a stop that it had called braked (2 of 150 seeds). That gateway now counts an answer only if the node has no such stop. One seed still failed, where the node had tripped a machine that was no member, so the shard gave that stop no turn. Such a wait now ends in a default stop.
- **That the gateways' own fences could go.** With only the relays and the time-out, eight tests failed in which a machine is added or moved while the neighbouring zone is cut off. Only the choice of one member as a guard has gone.

## Changed tests

Two tests in `contract/dead_zones.rs` expected `braked` after the lease: 78 s into a zone's outage, and through a fallback node that had restarted during it. They still demand the trip within 20 ms, and now also that `braked` is not said.

## What remains

- The default stop after the 12 s has no sender. So if buttons are paired, another button's resume moves the machine until the island's stop arrives.
- A fallback node could answer the successor, restart and meet the old gateway, all within the second in which a lagging follower may still renew that gateway's lease. No test reaches that.
