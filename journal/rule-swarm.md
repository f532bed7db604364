# The swarm of rules

## The problem

Each feature held alone under random faults, and they broke together: a timer passed every rule, and a command outlived
its window. The random tests of rules had only clients' messages, and those of timers had no judge of rules.

## The design

Handlers need not be deterministic, so they draw what to do from the trial's own generator and write it to one record.
An actor's state is only the number of its last run, which names the one before. The chain that is left at the end is
the turns that count. The checks read that record, in true time, and the rules in the test's own terms.

A command's limit needs no second reading of the rules. The judge stretches the turn to the command's expiry, and asks
whether the rule would still have let it run.

"Has not left" cannot be seen at a gateway, so the trial looks for each command's bytes in what nodes send.

The drill's swarm was the alternative. Its program and rules are fixed by a scenario, so it cannot draw rules.

## What it found

| Fault | Seeds that showed it |
|---|---|
| A renamed separation or demand started empty | 10 of 800 |
| A rule across actors withdrew no command | 1 of about 45 |
| A demand that a late verdict opened let ordinary turns run until the next tick | 2 of 10,000 |
| A shared rule that left the file ended with a pass out, whose turn had closed it | 1 of 10,000 |
| After a rename, closing the new rule left the old one's command standing | 1 of 10,000 |

With those fixed, seeds 0 to 9,999 show nothing, in 301 s on six threads of a busy machine.

## A closing in another shard

At first only the permitted turn's own shard withdrew commands. The rest were ruled out on paper.

| Option | Why not |
|---|---|
| Hold the pass until the command has left | A dead gateway delays the closing, and all other permitted turns too. |
| Tell the other shards after the closing | Its sender hears `Delivered` while a command can still leave. |
| Ask every shard in scope before each closing | Each closing costs a commit in all of them, and one dead shard blocks it for good. |
| **The keeper logs which shards may hold a command, and until when** | Chosen. Only those are asked, and only until then. |

The keeper also knows whether a turn takes the last of several places, which the turn's own shard did not. So it now does
this for the same shard too. The price is a needless withdrawal when the closing turn then fails.

The scripted test of the late verdict passes without its fix too, so only the swarm guards that one.

## Planted bugs

It finds all 14 of `mutants.toml` that are left to it. Thirteen showed by seed 112. Taking a pause for a hang needed seed
1,781, since the pause must be long and fall into a timer's turn.

## Cost

The first version took 440 ms a seed. Shorter storms, and comparing replicas in one seed of eight, brought that to about
180 ms on a busy machine, for about 1,000 turns. The profile is flat, and mostly the protocol itself.

## Wrong guesses

- A timer seemed to ring 5 ms early. A pause had fallen between the runtime's reading of the clock and the handler's.
- Gathered groups seemed broken, because a broadcast gave one actor two members with one key.
- A report that blames a handler is no proof that it failed: a message that a pause takes past its deadline gets one too.
  Only timers are held to that.
