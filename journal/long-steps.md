# Long steps: one meter, and what had to be sliced

## The problem

A stop waits for the step that is under way, at up to three stages, and followers depose a leader that keeps one waiting for 4 ms. The successor often begins the same step. Twelve open bugs had that cause. Earlier fixes had each given one loop a cap of its own, such as 512 timers or 4,096 alarms. The caps added up in a step that met several, and a new loop had none.

## How the steps were found

A temporary build logged each call to the protocol that took over 1.2 ms, and `perf` samples were matched against those times. The host was shared and at a load of 60 to 80, so single times are inflated, and only the shares are sound.

| Case | Samples in long steps | Where |
|---|---|---|
| Ordered groups of 4,096 | 6,841 | 79% in the review after each turn, which asked for every member's outlook; 17% in rewriting every member's claim |
| 1,000 sets of 1,260, and `apply` | 15,644 | 67% in a new leader's look at sets times candidates, in steps of 100 to 280 ms; 12% in making rolls |
| A turn that publishes 30 MB | 79 | Each follower took 75 ms to decode and copy the records, and the leader 26 ms to encode them |

In the simulator, a backtrace was printed whenever a step passed a count.

## One meter

`meter.rs` already counted work for the simulator. It now also ends it: each step has a budget of 12,000 units, a sliced task gets what is left of that, and at least 1,000 so that none starves.

| Option | Why not |
|---|---|
| A clock | The simulator's steps take no time, so it would not slice as a node does. |
| A thread for stops | They share the log, the state and the schedule with all else. |
| A budget of 16,000 | Tried first. A simulated client steps twice in one wake, and reached 32,704. |

It replaces the caps of alarms and deadlines, suspensions, retired actors' items and cells, inherited reports, sends, messages and groups, timers, fenced backlogs and rules' reasons. It also ends admission, a sender's giving up, and a follower's applying of entries. Caps that set a *rate* stay, such as the 2,048 messages that a leader gives up in a millisecond.

## What each case needed

| Case | Chosen | Weighed |
|---|---|---|
| [A large group](bugs/0.8.0/core-5.md) | A review looks at 128 members, and at those whose actors have other work. Bookings, words to go and verdicts reach members in slices. | A lower limit for ordered groups would have left atomic ones. Slicing the list of actions alone would let an undone member run again before its end was logged. |
| [Many sends](bugs/backlogs-5.md) | Nothing, in the end. | Failing the turn passes the test, and makes nothing cheap. A list that the leader posts in slices was built, and [undone](bugs/0.8.0/fender-1.md), as that of 0.6.0 had been. |
| [Many bytes](bugs/0.8.0/limits-9.md) | A limit for one turn. | Every replica copies a record into its ring, at about 2.5 ms a megabyte on this host. A list would log each twice. |
| [Many sets](bugs/0.8.0/limits-3.md) | Work by stretches of like actors, an index of facts by set, and a sliced survey. | Stretches alone took a new leader's step from over 100 ms to about 25. Skipping sets that have not changed would not help `apply`, which changes all. |
| [An edit of the rules](bugs/0.6.0/known-40.md) | Only the keys of rules that the edit changes are looked at. | Stops write cells too, and cannot wait for a sliced revision. Converting a cell at its first touch was judged likelier to give a wrong answer than worth the time. |
| [A burst of bulk](bugs/0.6.0/strain-9.md) | A stop no longer has other senders' plain messages logged ahead of it, and steps take fewer bytes for 6 ms after it. | Neither is enough alone: bulk that found no room among the plain messages had them logged all the same. |

## What it gained and cost

One run each, on three cores of a host at a load of 60 to 150.

| Script | Before | After |
|---|---|---|
| core-5 | 3 takeovers, and 4.2 to 5.6 s a group | 1 takeover, and 1.6 s. One run of an earlier build had 10. |
| limits-3, `apply` | 40 leaders deposed, and 23 stops failed | none |
| limits-3, a start with 3,000 sets | 63 deposed, as it was found | 1 |
| limits-9 | 39 to 91 takeovers, as it was found | none, since the turn fails |
| known-38 | not run again | none |

`peak` takes 43,148 instructions a message, and took 42,786 just before. `stop` takes 239,685. Each step asks whether there is a list, a survey or a large group to go on with, and no function gained over 150. Other fixes of the same hour are in those counts. Their budgets rose from 43,000 to 43,500, and from 239,000 to 241,000. Without the lists they take 43,063 and 237,720.

## Wrong guesses

- The full shard's step of 204,059 units was taken for expiry. It was dispatch, which passed over the heap's entries of all that had expired.
- A step of 32,640 units in a loop of sends was put down to followers, whose slices were tightened twice. It was the leader, which weighed all the sends of the entries that had been committed together.
- The takeovers in a burst were put down to its first cycle. A trace of the simulated threads showed a step of 14 ms that logged 106 KB, because a stop had come.

## What is still long

- A new leader takes on a group's provisional turns at once: 7 to 9 ms for 4,096.
- A first start, a restore and an upgrade look at all sets at once.
- A turn is applied at once, with up to 32 MiB.
- An edit that drops or converts a rule's keys does so at once.
