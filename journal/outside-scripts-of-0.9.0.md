# The outside scripts, run on 0.9.0

Outside tests of 0.6.0, 0.7.0 and 0.8.0 left a script for each bug. A model that wrote none of this release's code ran them all, and the project's own that CI leaves out.

**No machine moved, and nothing confirmed was lost, beyond the known limits. Two bugs that were called fixed showed again:** [fleet-16](#adding-a-zone-had-broken-again), which is fixed once more, and [mill-2](bugs/0.8.0/mill-2.md), which is open.

Programs had the `checks` profile, and old releases were unoptimised. Up to seven scripts shared three cores, on a host whose load was 40 to 150 on 32. So nothing here measures speed. No run was on the release's last commits.

## Scripts

| Scripts | Cases | Pass on b8a3933f | Later |
|---|---|---|---|
| 0.8.0's bugs of safety and wrong answers | 127 | 115 of 122 | 37 of 38 on 60d8cb10, and 85 of the other 89 on 162295da |
| Their controls | 127 | 118 of 122 | The other five, and fleet-16's, pass on 60d8cb10. 60 ran on 162295da, and passed. |
| 0.7.0's bugs | 33 | 32 | |
| Their controls | 33 | 33 | |
| 0.6.0's bugs, with [0.8.0's ports](outside-scripts-of-0.8.0.md#ports) | 99 | 90 | |
| The project's own, of fixed bugs | 82 | 78 of 79 | The other three pass on 60d8cb10. |

The runs on 60d8cb10 also had this work's changes to checks. These are all the cases that did not pass:

| Case | What happened |
|---|---|
| fleet-16 and vault-2, with their controls | A regression: [see below](#adding-a-zone-had-broken-again). Both pass on 162295da. |
| mill-2 | It [shows its bug](bugs/0.8.0/mill-2.md) in five of six runs. |
| admitted-19 of 0.8.0 | It sets `keep_ids_for`, which keeps its meaning. |
| record-7 | The manual now allows it. Its port passes. |
| fleet-4 and vault-1 with their controls, and fleet-18 | They edit files and restart, so their clients are refused. Their ports pass. |
| stale-button, healing-2, and admitted-14 of 0.6.0 | The same, or their edit is not in force. They are now [ported](changed-tests-of-0.9.0.md#older-scripts-that-edited-files), and pass with and without their triggers. |
| earlier-1 | It adds a node by SIGHUP, which no longer does anything. So its bug has no way to arise, and it is not ported. |
| earlier-4 | It retires nodes by SIGHUP. With three dead nodes left in service, a new client's stop by seeds is half a second late, and says so, as on 0.8.0. With `apply` in its place it passes. |
| admitted-7, 9 and 19 of 0.6.0 | Known limits, as on 0.8.0. |
| admitted-12 of 0.6.0 | It cannot run, as on 0.8.0. |
| admitted-23 of 0.6.0 | It could not judge: connections that must fit in 60 s took 69. It passed beside fewer scripts, and counts as a pass. |
| strain-10 | 368 of 400 were delivered beside another script, where it wants 380. Alone, on 60d8cb10, 388 were. |

A script that edits a file and restarts can also pass with nothing tried. admitted-21 of 0.6.0 did, and is ported. admitted-8 of 0.6.0, and those of `applying` that edit files or send SIGHUP, pass unported, so they may now show little. The script of users-3 had its gateways call `leave()`, as before.

Of the open bugs' scripts, those of sockets-3, recovery-6 and rests-9 ran, and each bug showed in one case. Those that need six idle cores or the whole machine did not run, nor did drill-8's, the scripts of 0.8.0's bugs of time and collapse, or the controls of 0.6.0's.

### Adding a zone had broken again

b8a3933f let a node fetch the layout from another that refuses it. A new zone's nodes, started with the new file as the manual says, then took a version that lacks them, and went on running their own files. `apply` took those for the running layout, and failed. With 5 s before `apply`, that was 4 of 4 runs. 48287d8d passed 4 of 4 with the script's own 2 s. 7ca7be42 fixes it.

CI had no test of it, and now runs that script.

## The record checks

Their [false alarms](changed-tests-of-0.9.0.md#the-record-checks-false-alarms) were mended first. Where a run showed a further one, its record was judged again.

| Check | Runs | Result |
|---|---|---|
| `moves.py --prove`, seed 100 | 1 | It held, and noticed its six corruptions. |
| `ledgers`, with restores | 3 | They held. In one, a restore had missed two spawned actors' last words, which the check did not know. |
| `ledgers/prove.py` | 1 | It noticed all 26. |
| `witness` | 3 | No wrong answer. Two reports to actors were late with no stall, by 0.4 s after a power cut and [2.3 s beside three faults](bugs/0.8.0/witness-1.md). Neither was traced. |
| `witness --prove` | 1 | It noticed every corruption, for 100 checks. |
| The audit with every fault, on six nodes for 120 s | 2 | No `stuck`, `lost_join` or `crash`. Both failed `false_supersession`, in four cases in all. The second record holds under the mended judge, and the first was not kept. |
| The audit's short fault test, four at a time | 48 | Three failed `false_supersession`. Three further runs with all the changes below held. |

So that check found three causes of `Superseded` that the manual lacked. Each errs on the safe side.

| Cause | Cases | Now |
|---|---|---|
| A new leader voids a command that has only expired. | 2 of 20 short runs | [Fixed.](bugs/0.8.0/audit-3.md) It did not show in the next 28. |
| A late stop's date is in doubt, so it supersedes a message that its sender sent 0.6 ms after it. | 1 of 28 short runs | The manual says so. Only the sender could tell the order, and the stop would have to carry that. |
| Each new leader of a held shard brakes again, which overtakes a stop's command. | The long runs' four | The manual says so. |

`soak.py` was not run as a whole, and nor were `busy`, the other rounds of `machines`, or an upgrade from 0.7.0.
