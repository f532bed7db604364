# Every stop brakes, and nothing older follows it

## The problem

0.7.0 let a stopped machine move, with no fault. Thirteen scripts showed it on real processes (`testing/bugs/stops/commands.py`). In the worst, a gateway that was cut off handed over a move 2.1 s after a trip's stop was delivered, where the manual promised 100 ms.

They had one root. A command was either *ordinary*, and could be withdrawn, or a *safety* command, and could not vanish. A stop's brake needs the second and a move the first, so the runtime had to guess which a stop's command was. Each fix moved the guess: that of [books-6](bugs/0.6.0/books-6.md) caused [audit-1](bugs/0.7.0/audit-1.md), and the fix of that fix left [windows-2](bugs/0.7.0/windows-2.md).

## The decision

The runtime sends its own brake. A stop puts "go safe" on each of its actor's lines, unless the handler sent only safety commands there. It then no longer matters what ends the stop's other commands. [The manual](../docs/brakes.md#what-a-stop-does) has the three sentences.

The designs were compared in a small exhaustive model: one actor, one endpoint and one rule, with every order of turns, news, pauses and hand-overs. With three turns the rule held in all 5,124,564 states. With two turns:

| Design | Broke |
|---|---|
| **The rule** | nothing |
| 0.6.0's, and 0.7.0's | old moves, lost brakes |
| A barrier number that each stop and closing raises, and no more | both, and needless withdrawals |
| No "go safe" from a stop that sends nothing | old moves |
| None before a stop's ordinary commands | both |
| A running turn is not barred | old moves |
| A stop waits behind safety commands | old moves |
| Safety commands need no confirmation | old moves after 100 ms |
| Permitted turns may send safety commands | old moves |
| No "go safe" in place of those | lost brakes |
| The first fix of books-6 stays | old moves |

A barrier alone looked like the obvious answer. But it drops a held brake as readily as a move, and if closings raised it, one key's closing would withdraw other keys' commands. The barrier that we do use is the number that each line already had, so the wire did not change.

That model is not kept. It shares no code with the runtime, and leaves out takeovers, groups, trips and a second actor, which is where the later bugs were. The tests below run the real code.

The price: a stop that sends an endpoint nothing now brakes it, a gentle stop must send its ramp at `safety`, and very slow disks can turn a safety command into "go safe".

## What the first form missed

| Gap | How we knew | Fix |
|---|---|---|
| [A watchdog's stop](bugs/0.7.0/lasts-8.md) waited behind an older move. | A test expected a move after its shard had restarted, which the hold after a restart now forbids. Its new control has no restart, and the same case with a stop then moved. | Alarms are marked as turns are. |
| [No gateway](bugs/0.7.0/lasts-9.md) meant no "go safe". | Reading. We had reasoned that the next gateway starts safe, but it must also know which moves are older. | No exception. |
| A stop in a group was reported late at a prompt gateway. | Reading, and then a test with a partner that takes 200 ms. | Its 50 ms run from the group's deadline. Dating it when the turn counts would be tighter, but that change of state carries no time. |
| [A slow turn's safety move](bugs/0.7.0/lasts-10.md) outlived another actor's stop. | The swarm below. | Its 100 ms run from the turn's start. |
| A first start was unhealthy, since a new set's own stop found no gateway. | An outside test (a model). | The runtime's "go safe" is no failure at an endpoint that has never had a gateway, unless it answers a trip that was sent. |
| `history` showed a late "go safe" as delivered. | Reading. | Old records call every one expired, so one that "expired" within 50 ms is still shown as delivered. |

The table of each stop's first entry went, since a stopped actor's last command on any line is now its stop's or later. The search of all endpoints stays for holds and failed alarms, which are rare. A stop searches only while its actor has no line.

Somebody had once seen a second trip wait, with no details. We found no wait. `a_second_trip_waits_for_nothing` sends the same trip twice, and two different ones, from 0 to 300 ms apart: with a resume between, without, and with the first still open for want of a quorum. Each is handed over within 2 ms. What does wait, by design, is the first stop's *command*: it becomes "go safe" while another trip is open.

A gateway that heard nothing for 2 s after a blackout was [the simulator's fault](bugs/0.7.0/swarm-9.md).

## Evidence

`pairs_of_turns` runs 6,450 pairs of turns against gateways that are prompt, busy or cut off. At 37a9d457 it found 1,016 old moves and 930 lost brakes, and with the rule none.

`swarm_of_stops` draws 60 messages for three actors in two zones, with own, neighbours' and shared endpoints, groups, slow turns, held commands and trips. A third of the seeds have no fault. A third have gateways that are busy, paused, cut off, crashed or gone, and the rest also lose nodes and power. Its judge reads only when handlers ran and what gateways were handed, in true time. Both are in `crates/tidegate/tests/turns`.

| Seeds | Result |
|---|---|
| 7,000,000 to 7,002,999 | One failed, 7002442. It was a real gap: [lasts-10](bugs/0.7.0/lasts-10.md). |
| 8,000,000 to 8,002,999, with that fixed | None failed, in 84,443 checks of a stop's brake, 331,994 of older commands, 167,342 that the brake came first, and 14,848 of closings. |

To see that it can fail, we turned parts of the rule off in a scratch build, and ran seeds 0 to 39. It was not run on 37a9d457 itself. With all five off, the runtime acts as that did, but for the first fix of books-6.

| Turned off | Seeds of 40 that failed |
|---|---|
| All five parts below | 39, breaking all four promises |
| "Go safe" first | 39 |
| A permitted turn's commands are ordinary | 14 |
| A stop's commands wait behind no others | 3 |
| Safety commands need confirmation | 3 |
| A running turn is barred | 0. "Go safe" bars it too, except at an endpoint that the actor has never commanded. That case has a scripted test. |

The older `gateway_swarm` passed seeds 1,000 to 1,089. The thirteen scripts pass on real processes, as do their controls.

### The main job

One real run of `two-zones-equipment` with the first form had 201 stops that did not brake, where 0.7.0 has about 100. A stop counts so if any of its machines' gateways was late, even one that the scenario had killed or paused. So we looked at `braked` in the JSON report, which leaves those gateways out.

| Run | Stops | Did not brake | Of those, at a gateway that was not struck | Slowest other brake |
|---|---|---|---|---|
| Simulated, seed 1 | 6,084 | 92 | 0 | not kept |
| Simulated, seed 2 | 5,992 | 111 | 0 | 4.2 ms |
| Simulated, seed 3 | 5,980 | 85 | 0 | 4.1 ms |
| Real, cut to 6 nodes, 30 gateways and only stops and lifts, with the same faults, on 4 cores | 6,084 | 97 | 0 | 11.1 ms |
| Real and whole, on those 4 cores | 6,084 | 5,726 | thousands | failed |

The last says only that 20 nodes do not fit on 4 cores: it confirmed no stop in time, and had late reports. In the fourth, 10 stops were confirmed late, at a load average near 70 on 32 cores.

So the 201 was not reproduced, and its cause is still unknown. By reading, that scenario's stops are trips, which always had a command, so the rule adds nothing to them. Our guess is a stall of the host, which would fit that run's lost lifts and late reports.
