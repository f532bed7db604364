# An operator's trial of 0.8.0

The upgrade, backups and several buttons each have tests that their authors wrote. This trial asked whether somebody who follows the changelog and the manual gets the same results. A model did it, with release builds of the `tidegate` command, the starter quay on three nodes, and `watch` as each gateway. The machine was overloaded, so only outcomes were judged. A machine counted as moved if its gateway printed the lift. Each case ran once, unless a count is given.

No case lost a confirmed turn that the manual promises to keep, destroyed a backup or a node's old data, or moved a machine before the order.

## What was wrong

| Found | Cause | Change |
|---|---|---|
| The exercise in [Backups](../docs/backups.md#trying-it) never ended. | It waited for `release machines` to succeed. All of the starter's machines have trips, so nothing is held and that command fails. The page's test runs it with the tests' own program, so it passed. | It waits for `release restart`. That was run with the starter by hand; the test still uses its own program. |
| A `restore` that was killed and run again named the wrong place for a node's old data. | The first try had moved 100 MB to `before-restore-A`. The second moved the first's 10 MB to `before-restore-B`, and named only that. An undo by those words would mix the nodes' pasts, and tidying up could delete the only copy. | It names the earlier directories too. |
| A button's key was revoked while its stop stood, and the crane stayed held. | Only a resume in that name opens the interlock. A new key of the name, an operator's resume, `release`, taking the rule out and putting it back, and dropping `paired_by` all left it closed, as no edit may open an interlock. | [Buttons](../docs/buttons.md#holders) now gives the way out, `forget`, which worked. |
| A secret that had been rotated out worked again. | The data and `layouts/` were lost, and the key file was as old as the backup. Nothing on the machine knew of the rotation, but the manual said that it needs no step. | The manual says to keep the newest key file. |
| `status` failed for a minute after each restore. | The default stops come before the gateways can attach, which is `stop_failed`. | The manual says so. |
| The rule in Buttons did not pass `check` with the starter. | It named a message that the starter lacks. | It names `bring`. |

Two other fixes were weighed:

- `release machines` could succeed when nothing is held, as `release restart` does. But its failure also tells an operator that the order has freed nothing, and tests wait on that.
- A second try could delete the first try's files and not set them aside. But a directory that was restored and never started may be the only copy of a backup that has since been replaced, and `restore` deletes nothing.

## The upgrade

The released 0.7.0 founded the cluster, with six further keys, an applied interlock paired by sender, a revocation, two gateways, one stopped crane and one running.

| Case | Result |
|---|---|
| The changelog's steps 6, 8 and 10 | The layout, the rules and every old line of the history were the same. The revoked key stayed out, and the five others worked. |
| Lifts before the order | Neither crane moved. |
| After it | The running crane moved. The stopped one moved only after its own button's resume, and not after the operator's. |
| Step 7: a new `--layouts`, and the old place deleted | The same. A further restart was not taken for a restore. |
| One node was left on 0.7.0. | Nothing served, and `status` named the wire formats. It went on once that node was upgraded. |
| Going back | 0.7.0 refused the new data. With the copies it had the stop, the rule and the revocation. |

A stop that stood under 0.7.0 is shown by `stops` and `inspect` as from "an unknown sender", though its holder is right and the history has the key. Its time was 0.3 s late at first, and about 4 s later still after a restore. Both were left as they are.

## Backups

| Case | Result |
|---|---|
| A backup during 600 jobs with ids, each of which publishes a record | 233 were confirmed before it began, and the restore had 245. Sending all 600 again gave exactly 600 records. |
| A newer backup on all nodes at once, then an older one node by node | Each had its own records. A reader that ran through both was told `restored` twice by each shard, and `rewritten` once. |
| A backup from before an `apply` and a revocation, with the key file of its time | The rule and the revocation stayed. The revocation also stayed with the data lost and only `layouts/` left, though `restore` was not told that place. |
| A backup from before a rotation | The old client key stayed out. A node with the old key file refused to start, and said what to do. |
| A file that is cut off, flipped, empty, two backups joined, text, a directory, missing or another cluster's | Each was refused, and no byte of the data changed. |
| One bit flipped at each of 154 places | `--verify` refused 153. The other was in the frame's window size, which does not change what it holds. |
| A full disk, for each command | Each failed and said why. The earlier backup and the data were as before. |
| `backup` killed at its sync, and at its rename | The earlier backup was whole, and the next run removed the partial file. |
| `restore` killed at 11 of its renames, and run again | The old data was always in one directory with all its entries. In the three cases that tried it, a node refused to start in between. |
| Undoing a restore | The later record was back, and the machines were stopped. |
| A restore while nodes ran, to their directory or another | Refused. |
| A node left out, one restored alone, or three different ids | Nothing served, and `status` or the node's log said what to do. Restoring the node that was left out completed it. |
| One node down, and two | One: a backup was written. Two: it failed, and the earlier file stayed. |
| The output exists as text, a key or a directory | Refused. A file that was called `FILE.partial` was overwritten, whatever it held. It is now refused too, unless a backup began it. |

## Buttons and gateways

Two buttons stopped the quay, and one resumed. The crane stayed still through a blackout and the order, and through a restore, the order and an operator's resume. It moved after the second button's resume. A gateway that got SIGTERM cost no resume, and one that was killed cost one. The exercise in [Failures](../docs/failures.md) ran to its end with the starter.

Not tried: the Python gateway, changing sets, several zones or machines, and cuts of power.
