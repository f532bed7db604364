# Work that cannot run has no booking

A worker's plan assumes that each booking can run from its release. Rules and hung handlers break that, with two results. An idle worker looks full ([strain-1](bugs/0.6.0/strain-1.md)), and work that is freed late takes the time of others ([strain-2](bugs/0.6.0/strain-2.md)).

## Options

Only the last was built. The others were judged by reading.

| option | verdict |
|---|---|
| Drop the booking, and run the message when it is freed | It mends only the first result. |
| Miss a freed message at once if it no longer fits | Budgets are upper bounds, and held messages leave gaps, so many that would have run would be missed. |
| Test it again against the whole worker | Freed bulk would fill all the time up to its deadline, and control would be refused again. |
| Test it again at its own priority, and make it due at the first time that fits | Chosen. It only changes the order, so an idle worker still runs all that it can. |

A queue can hold 95,000 messages, and a rate limit holds it after every turn. So it is suspended from its back, 1,024 messages a step, and resumed from its front: each message as its turn comes, and 512 more a tick.

Every message under a shared rule waits a round trip for its pass. That suspends nothing unless its queue is longer than 16, or its keeper says that the rule is closed.

## Waking

To wake 50,000 waiters in slices would bound the step, but ten permits a second would still ask the rules 500,000 times a second. A verdict depends only on one cell, a role and a holder. So the messages that one verdict holds stand in one line, and when one is held again, so are the rest. A line has an alarm of its own, since the message that was last asked may expire first.

## Behind a group

A member's shard cannot tell why its group waits, or for how long ([waiters-4](bugs/0.6.0/waiters-4.md)). Only the last option was built.

| option | verdict |
|---|---|
| The decider tells all shards that a rule holds a member | It needs a new word, and misses a partner that hangs, is down or is only busy. |
| Suspend after a fixed wait | Bulk groups are booked seconds ahead, so accepted messages would lose time that they can still use. |
| Suspend only waitlisted messages | One accepted message at the end of the queue needs all that are ahead of it. |
| Suspend when the wait has used up the slack | Chosen. Until then the plan still holds, so being freed harms nobody. |

The slack is used up when the worker has nothing more urgent to run, and either its plan is about to be late, or the work due by then passes normal's share. The first version let go whenever the member ran, and a partner that hung for round after round then had one control message of 56 refused.

## Evidence

`held_backlogs::control_is_neither_refused_nor_missed_wherever_a_backlog_is_freed` frees a random backlog at a random time, under four forms of rule. `HELD_SEEDS` sets the number of seeds, and 3,000 passed. So did 300 fresh seeds of the swarm, and 150 random workloads.

## What is left

An actor that a group holds past its booking keeps its messages' bookings. So do short queues that wait for a keeper which is down. Both take a fault, and neither was measured.

The first version booked a queue again only when its worker came to it, which was too late ([waiters-1](bugs/0.6.0/waiters-1.md)). The property above missed that, since it judges only the neighbours of the freed work.
