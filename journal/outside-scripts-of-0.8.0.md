# The outside scripts, run on 0.8.0

Outside tests of 0.6.0 and 0.7.0 left a script for each bug. The fixes were written against them, but nobody had run them all on the finished code. A model that wrote none of it did so, and ran 3,000 fresh seeds of each rule's swarm. The scripts are not in this repository. Their names are those of [the bugs' files](bugs/).

**No machine moved, nothing confirmed was lost and no answer was wrong, beyond the known limits. One bug that was called fixed showed again:** [connectors-3](bugs/0.6.0/connectors-3.md), in which a busy host refuses part of a long file.

The runs were on three commits. 5e8e785c is the last, and differs from 7b7252f0 by names and by when a host counts as saturated.

Programs had the `checks` profile. Old releases and the Python and C libraries were unoptimised. The first two commits ran on four cores, beside builds and swarms, and the last on sixteen. The host's 32 cores had a load average of 25 to 190. So nothing here measures speed.

## Scripts

| Scripts | Cases | Pass on 31b6c0f6 | 7b7252f0 | 5e8e785c |
|---|---|---|---|---|
| 0.7.0's bugs, one of them ported | 33 | 33 | 33 | 33 |
| Their controls | 33 | 33 | 33 | 33 |
| Endings of a Python gateway | 4 | 4 | 4 | 4 |
| Their controls | 4 | 4 | 4 | 4 |
| 0.6.0's bugs | 99 | 94 | 94 | not run |

The controls of 0.6.0's bugs were not run. These are all the cases that did not pass:

| Case | Commits | Load | What happened |
|---|---|---|---|
| admitted-7 | both | 66, 48 | A known limit: copies made node by node leave a group half done. |
| admitted-9 | both | 68, 48 | A known limit: an order to go on without nodes that still run. |
| admitted-19 | both | 80, 51 | A known limit: two faults in one shard of three nodes. |
| admitted-12 | both | 87, 52 | It could not run, since `status` never advised `go-on-without`. Its new zone, cut off, now waits for `found`. So its limit was not tried. |
| admitted-23 | 31b6c0f6 | 188 | It could not judge: connections that must fit in 60 s took 81. It passed on 7b7252f0. |
| connectors-3 | 7b7252f0 | 46 | 38 of 150 lines were refused as `overloaded`. It had passed on 31b6c0f6. |

connectors-3 was then run by turns with an earlier build, 3b62c6db. It failed 3 of 6 runs on 7b7252f0 against 1 of 6, and 4 of 12 on 5e8e785c against 3 of 12. So it is not new, and its single passes were luck.

earlier-1, 2 and 3 could not start at first, since they mount over the directory that held the program. They ran from another, and count as passes. The scripts of strain-8, 9 and 11 and streams-2 pass, but those bugs stay open for the cases that their files name.

### Ports

A machine that is held after a restart cannot move, so a script that restores disks and then looks for a move would pass whatever was lost. Unported, admitted-13 passed for just that reason. The rigs therefore give the order.

| Scripts | Port | Why it is as strict |
|---|---|---|
| admitted, healing and history | `release restart` after each start | The hold no longer hides a move. |
| history, gateways-3 and 6 | `found` at the first start | Their nodes are off loopback. |
| gateways-1 | "Go safe" counts as the brake too. | Its brake is no declared stop's, and is 400 ms old when the cut heals. No older move may follow the first brake of either sort. With no brake sent, the move is handed over in 6 of 6 rounds. |
| admitted-22 | `go-on-without`, and the old button may be refused by its client. | The refusal must name `key issue`, and the actor must stay stopped. |
| users-3 | Its gateways call `leave()`. | They still exit with the client open. One of the endings checks the exit without it. |
| parked-machine | `park` before the gateway ends | It asks for the same exit code of `status`. |

admitted-6 and 24 end early: their gateway is detached at the restore, which they accept as a brake.

## The three rules as properties

The first two swarms were also built on 37a9d457 itself, in an earlier check. That took one accessor for the simulator's clock, and leaving out the order that 0.7.0 lacks.

| Rule | Swarm in `crates/tidegate/tests/turns` | On 37a9d457, not repeated | Seeds 556,000,000 to 556,002,999 on 5e8e785c |
|---|---|---|---|
| Every stop brakes, and nothing older follows. | `swarm_of_stops` | 100 of 100 fail | All pass, in 83,546 checks of a brake, 331,377 of older commands, 167,918 that the brake came first and 15,257 of closings. |
| No machine restarts by itself. | `restart_swarm` | 86 of 100 fail | All pass. |
| A zone is stopped while any of its stops stands. | `buttons::swarm` | [33 of 40 fail](holders.md#the-check) | All pass, in 2,542,800 moves, and with a fixed yard in 2,674,041. |

Seeds 555,000,000 to 555,002,999 pass in all four searches on 31b6c0f6.

## The three rules on real processes

`testing/bugs/records/machines/run.py` ran for 60 s in each round, with `--prove`. Each commit had seven rounds: `stops`, and `restarts` and `buttons` with each pairing. All rounds passed, and so did their proofs.

| Code | Seeds | Moves judged | Stops | Faults | Moves that a rule forbade |
|---|---|---|---|---|---|
| 31b6c0f6 | 5551 to 5557 | 5,873 | 795 | 58 | 0 |
| 7b7252f0 | 5561 to 5567 | 5,084 | 782 | 62 | 0 |
| 5e8e785c | 5571 to 5577 | 5,350 | 790 | 62 | 0 |

## Data and keys of 0.7.0

On all three commits the six tests of `stored` in `crates/tidegate/tests/api` pass, which open an archive that 37a9d457 wrote. So do the three of `earlier_releases` in `crates/link/tests/link`, which use its keys.

A build of 37a9d457 also founded a cluster, issued five keys, revoked one, and stopped one of two cranes. It was upgraded by the changelog's steps, once to each commit. The layout and rules were the same. So were both cranes' states and the stop's sender and time, which were compared on the last two. Four keys kept their rights, the button's still could not resume, and the revoked one stayed out. No gateway got a lift before `release restart`, and the stopped crane's only after its resume. A backup then succeeded. The steps for units, containers, alerts, live migration and programs' sources were only read.

## The open bugs

Every file that [the known issues](../docs/known-issues.md) name was read, and the files of the limits in part. Every bug whose status was open or partly fixed had a row. None moves a stopped machine, loses confirmed data or gives a false outcome within the assumed faults. These come closest:

- [known-7](bugs/0.6.0/known-7.md) is a limit within those faults: a gateway that is cut off can hand over a move just after a delivered stop. The README had not said so, and now does.
- In [checks-1](bugs/checks-1.md), a new leader says `Expired` of a message that a rule held. The miss is true, but its reason hides the rule.
- In [rough-edges-1](bugs/rough-edges-1.md), a shared endpoint goes on listing a retired actor. Two trials on real nodes, with and without that endpoint's gateway, gave no false claim of a brake.
- [starved-apply-1](bugs/starved-apply-1.md) is not traced. It is known only as a stop whose failure was reported.

## What an earlier check found

The same check on 0643c49c found one machine that moved, in seed 91001513 of `buttons::swarm`. Reading for its kind found a second. Both are fixed in c7f22d41.

| Find | How |
|---|---|
| [A joiner was freed by its button's resume of another set.](bugs/joiner-resumed-by-other-set.md) | One seed of 3,000. An earlier search of 3,000 had passed. |
| [So was any member, if one of the two sets was fixed.](bugs/fixed-set-resume.md) | The swarm had no fixed set. With one, it failed 17 of 40 seeds. |

One of its rounds on real processes, 9202, failed its proof and no check. By reading, a rollback had excused its one case of `moves_after_crash`. Such a case is no longer counted as judged.

It also upgraded a cluster of 37a9d457 26 times. In four, the running crane needed a resume too. One was traced: 0.7.0 had logged its `watch` as crashed at SIGTERM, and 0.8.0 rightly kept that.
