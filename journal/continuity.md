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

A directory with no token on either side is judged as 0.6.0 did, so the upgrade needs no operator. Volumes that are unmounted at that very start still pass for new. So does a volume that holds `layouts/` too.

A wrong guess: that a newcomer which an order seats should count as an empty replica in every way. The shard then waited for a second order, which `moves::a_shard_that_one_death_halts...` caught.

## Machines with no trip

| Option | Verdict |
|---|---|
| Close their interlocks | Not built. The lost keys are unknown, and a latch needs no interlock. |
| Run their stop | Not built. Only a trip declares a payload for it. |
| Refuse their ordinary commands until a resume or a release | Chosen. It needs to know nothing of the actor. |

## Witnesses

A gateway's receipt for a command that the log lacks shows a restore. So does another shard's receipt beyond the outbox. Either comes only once the shard has sent something, so a move can precede it. A witness stops machines and doubts rules, but does not mark changing sets as stopped.

## Not checked

The new tests were not run against the code without their fixes. The failures of 0.6.0 are the finders' counts.
