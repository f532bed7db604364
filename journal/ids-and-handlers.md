# The ids of shared rules do not follow handlers

Shards claim from each other by a rule's id, so nodes with different ids refuse each other. Up to 0.6.0 a shared permit's id depended on which types had handlers, and [a rolling upgrade could halt the cluster](bugs/0.6.0/upkeep-3.md). Only the last option was built; the others were judged by reading.

| Option | Verdict |
|---|---|
| Leave the ids out of the digest | Stops get through, but keeper and claimant differ on the id. Messages are held during the upgrade, and the permits are lost. |
| Refuse such a release at its start | Safe, but adding a handler is plain use. |
| Record the ids in each directory | A node with an empty one would compute others. |
| Ids from the file alone | Most stored permits would get a new id and be lost, since a trigger is usually taken by one type of the scope. |
| The same, and carry stored permits over | Chosen. |

The old id can be computed from the compiled rule. If a shard has a page under it and none under the new id, both stand for the same triggers at the same actors. Every turn under a shared rule takes a pass, so a cell with no pass out is complete, and is copied. One with a pass out is dropped, since that turn may have revoked it.

The first design copied only cells. But both sides' sums would then start at zero and agree, so a restore from backups of different moments would go unnoticed. The sums are copied too.

The simulated upgrades never showed the bug, because `Simulation::install` changes a node's program and keeps its compiled rules. The new tests compile the rules for each release.
