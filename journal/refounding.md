# A restore founds the cluster again

In 0.8.0 a restore renewed the data's identity and nothing else. Outside tests showed six faults of that: [vault-1](bugs/0.8.0/vault-1.md), [2](bugs/0.8.0/vault-2.md), [3](bugs/0.8.0/vault-3.md), [6](bugs/0.8.0/vault-6.md), [8](bugs/0.8.0/vault-8.md) and [9](bugs/0.8.0/vault-9.md).

## Numbers

A restored cluster uses its version numbers again, so a late node's old version could pass for a newer one.

| Option | Result |
|---|---|
| The nodes agree on a version with the restore's id as its number. | Built, and undone. A trial's numbers were then above all that its original will ever have. Hosts that had tried a backup restored a newer one under the trial's layout ([safe-1](bugs/0.8.0/safe-1.md), 3 of 3 runs). A spare from a trial gave its layout to the real cluster within 0.1 s ([safe-3](bugs/0.8.0/safe-3.md), 2 of 2). It also needed a vote before any `apply`, and a time-out of 10 s in that vote. |
| `restore` gives its version the id as a number. | Hosts that have kept different layouts would make rivals of one number. |
| A version names its restore, which is compared first. | Chosen. Pins and steps of growth still compare plain numbers, which is right within one line of descent. A head gains a tail, and an edition one number. |

The order of versions is: the restore, then whether nodes have agreed on it or `restore` wrote it, then the number. Four rules complete it.

- **No node takes or keeps a version from a later restore than its own.** A trial is always later than its original. That also covers a restore that is undone, and a trial that calls an address which it knows as retired.
- **`restore` keeps a host's layout only if that descends from the backup's.** So a head lists its restores, each with the number at which it forked. A restore after which nothing was agreed leaves no fork.
- **Votes outlast a change of the inherited version.** A late host may bring a newer one while the first `apply` is being voted on. All those votes are on one thing, the restore's first version, so they are kept, and no extra vote or time-out is needed.
- **A node in doubt asks before it starts.** A process keeps its actors for life, so it is too late once it runs. If nobody answers and its layout turns out to be a trial's, it stops, and its next start leaves that out.

One case cannot be told apart. If a trial has applied changes, and its hosts later restore a backup whose layout is still the one that the trial began with, they keep the trial's. To those hosts that is a second restore of their own cluster.

## Addresses

A cluster file that differs from the layout may name new hosts, or may be old. Taking every address would have a wiped host's old file undo a move for all nodes. So `restore` passes over a file that the node has run with, and takes a former address only if every node moves. It lists the nodes whose addresses differ from the backup's.

## What was run

With the first option in, the outside scripts of all six passed once each, and so did their controls. With each fix switched off, its test on real processes failed. The swarm's first form passed without the fix, since its first majority nearly always had the newest past. It now bounds their pasts, and fails on its first seed without the fix.
