# A restore founds the cluster again

In 0.8.0 a restore renewed the data's identity and nothing else. Outside tests showed six faults of that: [vault-1](bugs/0.8.0/vault-1.md), [2](bugs/0.8.0/vault-2.md), [3](bugs/0.8.0/vault-3.md), [6](bugs/0.8.0/vault-6.md), [8](bugs/0.8.0/vault-8.md) and [9](bugs/0.8.0/vault-9.md). The options below were weighed by reading. Only the chosen ones were built.

## Numbers

**This part was built, and then undone.** [restore-numbers.patch](restore-numbers.patch) has it, and [vault-1](bugs/0.8.0/vault-1.md) is open. An outside test showed two worse bugs in it, both since a trial's numbers were above all that its original will ever have:

- Hosts that had once tried a backup restored every newer backup under the trial's old layout, so an applied rule was gone (3 of 3 runs).
- A spare that had taken part in a trial replaced a broken host, with an empty data directory. Within 0.1 s the running real cluster took the trial's layout from its `layouts/` (2 of 2).

So a number cannot stand for a line of descent, and the first option below is the one to build. A smaller mend was thought through and not built: keep the number from before the jump, prefer a backup above it, and refuse an empty node whose `layouts/` is from a later restore than its cluster's. It leaves out nodes that joined a trial empty, and undone restores. The two scripts are `testing/bugs/run.py safe-1 safe-3`, and any new fix must pass them.

| Option | Why not, or why |
|---|---|
| A version names its restore, which is compared first. | Pins, steps of growth and every envelope compare plain numbers. Heads would change their bytes. |
| `restore` gives its version the id as a number. | Hosts that have kept different layouts would make rivals of one number, and a digest would choose among them. |
| The nodes agree on the next version, with the id as its number. | The newest layout among the first majority wins, by the usual vote. |

Four things follow from the jump.

- Until that version is agreed, restored nodes promise a command nothing. At first they only refused its version. The new swarm then hung, since each of the command's tries made the nodes put off their own proposal.
- A node that has voted for that version takes no version from before the restore for 10 s. That would wipe out a vote which may have passed. At first it refused for good, and the swarm hung: the other voters had taken such a version, and neither side had a majority. By reading, two versions can now get the restore's number if a voter is cut off for those 10 s. The nodes then settle on the greater, and an `apply` on the other could be lost.
- A trial's numbers are now above its original's. Nodes tell retired addresses of their layout, and the original may have taken such a node back. So a restored node does not tell one whose layout is from before the restore and shares no address with its nodes in service. This was found by reading, and has no test.
- The id is a time in seconds. A second restore is above the first one's versions only if those were made at less than one a second, on average.

## Addresses

A cluster file that differs from the layout may name new hosts, or may be old. Taking every address would have a wiped host's old file undo a move for all nodes. So `restore` passes over a file that the node has run with, and takes a former address only if every node moves. It lists the nodes whose addresses differ from the backup's.

## What was run

With the numbers in, the outside scripts of all six passed once each, and so did their controls. With each fix switched off, its test on real processes failed. The swarm's first form passed without the fix, since its first majority nearly always had the newest past. It now bounds their pasts, and fails on its first seed without the fix.
