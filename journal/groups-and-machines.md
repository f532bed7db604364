# A group and a machine that cannot obey

A group makes turns atomic, and its users want a lift to be. An outside test held one crane of two, and 5 of 5 tandem lifts were delivered while the other crane lifted alone ([user-9](bugs/0.8.0/user-9.md)). Nothing was cut off, and the held crane's shard knew that it would refuse the command.

| Option | Why not |
|---|---|
| Say so in the manual | A handler cannot guard against it: a hold sets no latch. |
| Refuse every group with a held member | It would refuse the groups that stop or resume that machine, and those that only hand a job over. |
| Have the gateways vote | A further round trip over the radio in every lock, and a gateway can still die after its vote. |
| **Fail the member's turn if it commands such a machine** | Chosen. It costs one pass over a member's effects. |

The check comes after the handler has run, since only then is it known what the turn commands, and whether it ends the hold itself. A stop's turn is exempt, or one dead gateway would keep a group of stops from the other machines.

The first version took every endpoint that equipment can send to for a machine, as a hold does. So a bulk note to a closed display failed 5 of 5 lifts ([ledger-1](bugs/0.8.0/ledger-1.md)). No file says whether a shared endpoint is a display or a belt. To exempt them all would let a crane feed a belt that stands. To exempt all sends below `control` would let a crane that is commanded at `normal` lift alone. So a send is exempt only if it is below `control`, and its endpoint is no actor's own and has no trip.

A gateway works if it is attached, its predecessor's commands have expired, and its last call to this replica was under 3 s ago and told of no trouble. Every replica keeps those calls for `status`, so a new leader knows as much as the last. A program that has let a command expire counts as hung until it takes another. If that failed groups too, a crane that only groups command would never work again. So its calls also say whether it has asked for a signal since. A leader that hears the gateway only through its followers fails the group, which errs on the safe side.

What remains is what no shard can know at its vote: a gateway that died in the last 3 s, a fault after the vote, and another shard's hold of a shared endpoint. A member that has voted cannot take that back, since its vote may have decided the group.
