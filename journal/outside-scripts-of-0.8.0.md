# The outside scripts, run on 0.8.0

Outside tests of 0.6.0 and 0.7.0 left a script for each bug. The fixes were written against them, but nobody had run them all on the finished code. A model that wrote none of it did so on 0643c49c, and ran 3,000 fresh seeds of each rule's swarm. The scripts are not in this repository. Their names are those of [the bugs' files](bugs/).

**The scripts showed nothing new. The seeds found one machine that moved, and reading for its kind found a second.** Both are fixed in c7f22d41.

| Find | How |
|---|---|
| [A joiner was freed by its button's resume of another set.](bugs/joiner-resumed-by-other-set.md) | One seed of 3,000. An earlier search of 3,000 had passed. |
| [So was any member, if one of the two sets was fixed.](bugs/fixed-set-resume.md) | The swarm had no fixed set. With one, it failed 17 of 40 seeds. |

Programs had the `checks` profile. Old releases and the Python library were unoptimised. All ran on four cores of a busy host, up to six scripts at a time, and the scripts of heavy loads one at a time. So nothing here measures speed.

## Scripts

| Scripts | Cases | Pass | Controls that pass |
|---|---|---|---|
| 0.7.0's bugs | 33 | 33, one of them ported | 33 |
| Endings of a Python gateway | 4 | 4 | 4 |
| 0.6.0's bugs, but for heavy loads | 88 | 84 | 88, one in its second run |
| 0.6.0's bugs of heavy loads | 11 | 11 | not run |

The four that fail are known limits: copies made node by node (admitted-7), two orders to go on without nodes that still run (admitted-9 and 12), and two faults in one shard (admitted-19). Each fails in the way that its script first showed.

Two results depended on the host:

- The control of streams-2 had 428 accepted messages expire, beside builds and other scripts, when it delivered 6,296 where the case itself delivered 9,898. Alone it passed. Its handler spins for 0.9 of its budget, so it needs a whole core.
- admitted-23 passed once. Its second run needed 70 s for connections that must fit in 60, and so could not judge.

The scripts of strain-8, 9 and 11 and streams-2 pass, but those bugs stay open for the cases that their files name.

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

### After the two fixes

The 74 cases that use the test programs of stops, restores, gateways and history ran again on the fixed code, and 70 passed. admitted-7, 9 and 19 failed as before. admitted-12 could not run: its new zone, cut off, now waits for `found` on loopback too.

## The three rules as properties

The first two had been tried only against today's code with the rule taken out. They were now built on 37a9d457 itself. That took one accessor for the simulator's clock, and leaving out the order that 0.7.0 lacks.

| Rule | Swarm in `crates/tidegate/tests/turns` | On 37a9d457 | Seeds 91,000,000 to 91,002,999 on 0643c49c |
|---|---|---|---|
| Every stop brakes, and nothing older follows. | `swarm_of_stops` | 100 of 100 fail | All pass, in 83,367 checks of a brake, 327,270 of older commands, 166,687 that the brake came first and 15,560 of closings. |
| No machine restarts by itself. | `restart_swarm` | 86 of 100 fail | All pass. |
| A zone is stopped while any of its stops stands. | `buttons::swarm` | 33 of 40 fail, [as run earlier](holders.md#the-check) | One fails, 91001513. |

With both fixes that seed passes. So do seeds 92,000,000 to 92,002,999, in 2,540,203 moves, and the same seeds with a fixed yard, in 2,677,501. The other two swarms' long searches were not repeated.

## The three rules on real processes

`testing/bugs/records/machines/run.py` ran for 60 s in each round, with `--prove`.

| Code | Rounds | Moves judged | Stops | Faults | Moves that a rule forbade |
|---|---|---|---|---|---|
| 0643c49c, seeds 9101 to 9107 | `stops`, and `restarts` and `buttons` with each pairing | 4,994 | 781 | 62 | 0 |
| With both fixes, seeds 9201 to 9205 | `stops`, `restarts`, and `buttons` with each pairing | 4,449 | 616 | 44 | 0 |

Round 9202 failed its proof, and no check: forgetting all resumes did not fail its one case of `moves_after_crash`. By reading, a rollback had excused that case, since the record was not kept. Such a case is no longer counted as judged.

## Data and keys of 0.7.0

The six tests of `stored` in `crates/tidegate/tests/api` pass, which open an archive that 37a9d457 wrote. So do the three of `earlier_releases` in `crates/link/tests/link`, which use its keys.

A build of 37a9d457 also founded a cluster with seven keys, a revocation, an applied rule, one stopped crane and one running. After the upgrade the layout and the stopped crane's history were the same, six keys had their rights, and the revoked one stayed out. No crane moved before the order, and the stopped one only after its resume. It ran 26 times.

In four of them the running crane needed a resume too. One was traced: 0.7.0 had logged its `watch` as crashed at SIGTERM, before the upgrade, and 0.8.0 rightly kept that.
