# A turn's limit

## One number, applied in one place

0.3.0 bounded commands by whatever the gate returned, while a group's window and a `deadline` rule were folded into the message's own deadline, and so bound nothing. The two hoists of a tandem lift with a 50 ms window were commanded 192 ms apart.

The gate now gives one limit, and `Turn::send` cuts the deadline of whatever leaves the cluster. Doing that in the job, and not when the turn is logged, lets `cx.limited` be the same code, and lets the ordinary checks refuse a command whose release lies beyond the limit.

The sender's own deadline is no limit. A lift sent with 50 ms to spare says when the actor must know, and nothing of how long the hoist may take. A sender's *group* is different, since its deadline is the window in which the members belong together.

## Commands whose rule closes

| Option | Why not |
|---|---|
| Ask the gate again when the group's verdict comes | Misses a stop and a resume that both came in between, and a `once` permit that the turn itself has spent. Does nothing for a command that is repeated after a cut. |
| Remember in the leader which rules permitted a command | The stop that closes the rule is often what causes the takeover. |
| Supersede all of an actor's commands at any closing | A stop on one lane would cancel another lane's commands, and every heartbeat. |
| **Log a guard for each command of a turn that a closable rule permitted** | Chosen. It costs one small change for such commands only. |

Only the last was built. A leader cannot call a command missed that an earlier leader may have sent. So a withdrawn command keeps its place, further copies say that it has expired, and the gateway's answer tells which it was.

A turn that takes a place in an interlock is not guarded by that interlock. Otherwise the second of two permitted entries would cancel the first one's command.

The audit found what this means for users before any test did: a lift that is followed within a tick by an unlock of the same container loses its command. That is the rule as written, and its judge now knows it.

## Calling off a crossing

A leave waited for the actor's joins, and a join that was cancelled no longer counted, so the leave went through and the carrier was in no zone. Failing the turn that calls off would leave it no way back. Instead that turn also cancels the leaves that were waiting. A leave now waits for the `joined` turn itself, since until then the actor believes that it is still in the old zone.

## A handler's clock

`cx.now()` was the fast clock, which gains two days in a power cut of unknown length. The slow clock alone would make old things look fresh. It now has both, and a difference is two bounds, so a program that compared one with a duration no longer compiles and has to choose. A program that kept only the inner number still compiles, and gets the slow clock; the changelog says so.
