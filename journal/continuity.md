# A shard must prove that it lost nothing

0.6.0 took an empty directory for a new one, and any directory with the right creation time for the latest. Outside tests (models) showed stopped machines driving for both reasons: see [admitted-3](bugs/0.6.0/admitted-3.md) and [admitted-1](bugs/0.6.0/admitted-1.md).

## The token

| Option | Verdict |
|---|---|
| A resume after every full stop | Not built. It ends unattended restarts. |
| A flag for a first start | Not built. It breaks every deployment, and stays in service files. |
| Refuse to start on an empty directory | Not built. A replaced disk would need an operator. |
| A random token at each start, inside and outside | Chosen. A mismatch uses two marks that existed: shards are copies, and the register is damaged. |

The token also notes the number of shards. Without that, a node that is emptied while actors are appended would say that their shard has run.

A directory with no token on either side is judged as 0.6.0 did, so the upgrade needs no operator. An unmounted volume that holds `layouts/` too still passes for new.

A wrong guess: that a newcomer which an order seats should count as an empty replica in every way. The shard then waited for a second order, which `moves::a_shard_that_one_death_halts...` caught.

## A cluster from before tokens

At its first start with tokens, a cluster with no volumes has the disks of a new one ([tokens-2](bugs/0.6.0/tokens-2.md)).

| Option | Verdict |
|---|---|
| Take 0.6.0's copy of the layout as a sign | Not built. Only a cluster that has had an `apply` has one. |
| An order for every first start | Not built. It breaks the README's first two commands. |
| A field in the key file | Not built. Older releases refuse unknown fields, and a file that is rewritten can lose it. |
| Three fixed bytes in each new secret | Chosen. Every node has the key, and a rotation keeps its first eight bytes. |

That leaves 40 random bits to tell clusters apart, and the 192 that a rotation draws. One old key in 16 million passes for new. A node under an old key cannot simply say that every shard has run, or no zone could be appended. So it does that only when nobody whom a first start must hear knows of any.

## Tokens while a node runs

| Option | Verdict |
|---|---|
| A new token at a clean stop only | Too little. A rollback often follows a crash. |
| Note each stop outside before it is acknowledged | Not built. It is the only one that leaves nothing of [tokens-1](bugs/0.6.0/tokens-1.md). But the note must follow the entry's sync, or a power cut between them would look like a rollback. Every stop would then wait for the root disk too. On a busy build machine, 1,000 such syncs took 0.4 ms at the median, 4.8 ms at the 90th percentile and 13 ms at most, and a stop may need two. |
| Wait for that note for at most 2 ms | Not built. It would slow every stop, and still prove nothing on a slow root disk. |
| Write that note at once, with no sync and no wait | Added later. It outlasts a kill, and costs a stop one wake-up. |
| Renew on a thread of its own | Chosen. |

If that fails for five seconds, the directory gives up its proof until it works again. One failure must not do that, since a host that goes down may lose its root disk first.

## Directories that a node has left

What lies under a mount point is old data that nobody has chosen to restore ([tokens-3](bugs/0.6.0/tokens-3.md)).

| Option | Verdict |
|---|---|
| An order for every restore | Not built. It breaks the manual's steps. |
| Distrust a directory that is no copy and has the wrong token | That is also the real volume after a late mount. |
| Distrust the younger of two directories | It fails where the node first ran on the bare mount point. |
| Distrust all but the last directory that took an entry | Written first. Where one shard catches up on a bare mount point, the node's other shards would count as damaged on their real volume. |
| The same for each shard | Chosen. Shards that are 64 apart share a bit, which can only cost a wait. |

## A volume that returns

A start on the bare mount point drew a new token, so the real volume then counted as a copy. Two such made a restore ([closing-1](bugs/0.6.0/closing-1.md)).

| Option | Verdict |
|---|---|
| Wait only for the entries that a leader which ran on has committed | Not built. It ends the halt, but machines are still held, and a blackout of all three halts as before. A true restore would also take in an entry from after its backup. |
| Draw no token on an empty directory until it takes an entry | Not built. In a larger zone the node catches up with some shards there, and its others would be copies again. |
| Remember the token of each directory that was left, and the shards of which no entry has been taken since | Chosen. It records the fact that was missing. |

## Machines with no trip

| Option | Verdict |
|---|---|
| Close their interlocks | Not built. The lost keys are unknown, and a latch needs no interlock. |
| Run their stop | Not built. Only a trip declares a payload for it. |
| Refuse their ordinary commands until a resume or a release | Chosen. It needs to know nothing of the actor. |

## Witnesses

A gateway's receipt for a command that the log lacks shows a restore. So does another shard's receipt beyond the outbox. Either comes only once the shard has sent something, so a move can precede it. A witness stops machines and doubts rules, but does not mark changing sets as stopped.

## Telling the other shards

A shard that knew of its loss used to tell nobody ([vaults-4](bugs/0.6.0/vaults-4.md), [vaults-5](bugs/0.6.0/vaults-5.md), [vaults-6](bugs/0.6.0/vaults-6.md)).

| Option | Verdict |
|---|---|
| Skip far ahead on every stream, as with slots | Not built. A receiver logs the skipped numbers as expired, and no witness would be left. |
| Send a refused message again | Not built. A later one may have been accepted already, so it would break the order of sends. |
| Tell only the shards that the log names | The lost turns may have been the first to reach a shard. |
| Tell every shard, four each 50 ms, with keepers and neighbours first | Chosen. It was not run on 200 nodes. |

## The two properties

| Property | Search | Fresh seeds | With a fix taken out |
|---|---|---|---|
| A shard that cannot prove its history whole stops its machines. | `going_back::no_loss_of_disks_lets_a_stopped_machine_drive` | 3,000 from 70,000 pass. | Where a copy counts as proof, a machine drives in seed 11. |
| Two healthy nodes of three serve stops. | `standstills::after_any_restarts_a_shard_has_a_leader_and_two_of_its_three_deliver_a_stop` | 3,000 from 70,000 pass. | Where no vote breaks a tie, seed 5054 halts. That mutant is rare, so a scripted test holds it too. |

Both mutants are in `crates/sim/mutants.toml`. The first search leaves out [whole machines that go back](bugs/0.6.0/rollbacks-1.md). The second leaves out a death [in a pair](bugs/0.6.0/admitted-19.md) or [during a change of seats](bugs/chores-3.md). Those break the properties, and stay open.

## Not checked

The tests of the first tokens, of holds and of witnesses were not run against the code without their fixes. The failures of 0.6.0 are the finders' counts.
