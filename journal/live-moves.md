# Moving and retiring machines in a running cluster

[Additions](live-additions.md) had one hazard, a stop that skips a new member. A move has three:

1. A sender with the old layout stops the new set, and skips the joiner.
2. A sender with the new layout stops the old set, and skips a leaver whose shard has not heard of the move yet.
3. A sender with the old layout *resumes* the old set, which reaches the leaver, while the new set holds it.

## The first two

| Option | Why or why not |
|---|---|
| The machine runs on, and is in both sets for some versions (built once before) | Every shard must take each version, so a zone that is down blocks it. |
| The first version stops the machine, and the second moves it | The second would have to wait for that shard's word, and a slip in the file would stop machines. |
| **Only a parked machine moves or retires (built)** | While it is parked, it does not matter who reaches it. `unpark` waits for the fence that an addition waits for, so the first hazard needs no new protocol, and the second is gone. |

The command checks that the machine is parked, and [pins](#the-pin) it so. A shard that has gone back to a backup parks it again when it hears of the move.

The fence compares one number, the sum of all sets' sizes. A leave would lower that, so the layout adds two for each. A client that starts from the newest file lacks that term, and is short until it has fetched the version, which `connect` waits for.

## The stale resume

When this was first built, a message did not say to which fixed set it went. Keys do not help, since one may name every target.

| Option | Why or why not |
|---|---|
| Senders that know of the move mark their messages to the leaver | Every send would look that up, and the leaver's stops would be wrapped for good. |
| Compare the send time with when the sender learned the layout | A new client's first resume lies within the clocks' error of that moment. |
| Each process announces the last leave that all its open broadcasts knew of, and the leaver's shard refuses the resumes of one that is behind (built first, in 4e5f9c6c) | It put no byte on a stop's path. But it refused every resume to that shard, and a new leader had to withdraw its node's word while it held a stale one. |
| **A broadcast names its set, and the leaver refuses a resume of that set (built)** | I had ruled it out for its eight bytes on each letter of a zone stop. Paired stops then needed the name anyway. It is exact, and one test took the place of the announcements. |

A stale broadcast that is no resume still reaches the leaver. It cannot move a stopped machine, and its sender is told `Unconfirmed`.

## Retiring

A retired actor stays on its sets' lists, and broadcasts pass it by. So no shared rule gets a new version, a dynamic set keeps its first members, and no fence is needed: a stale sender is told `Retired`, which is no success.

A set that is taken out needs no parking, if nobody can take a broadcast to it for a success. With no recipient it would have had no failure, so it is an error. The name stays taken, since a stale sender may hold the old members.

| Option for a zone | Why or why not |
|---|---|
| Its shards end | About 25 places wait for every shard: backups, recounts, rule edits, word of losses, and each reader. Their topics, spawned actors and the rules that they keep would be lost. |
| **It becomes part of another zone, and its nodes retire as any do (built)** | One function says which zone a node is in. The shards stay whole, and their machines need not even stop. The price is idle shards, if all their actors have retired. |

## A wrong guess

I took it that a shard which had just confirmed the parking would hear of the move. Seed 1031 of the swarm cut its zone off in between. The operator then unparked the leaver there, and the old set's resume moved it. Now an order to unpark names the last change that the operator knows of, and `apply` fails while a shard that it touches is silent.

The first fix covered only moves. In seed 11080 a node had the version 1.5 s late, and meanwhile let a machine be unparked whose endpoint had retired. So the layout now lists every actor that had to be parked, and the command, the shard and the order all read that one list.

An operator inside that zone, who had missed the move too, could still unpark the machine. That was [moves-1](bugs/moves-1.md).

## The pin

| Option | Why or why not |
|---|---|
| The order names the last change that its operator knows of (built first) | It rests on what a client knows. The pin has taken its place. |
| Each `unpark` asks most nodes for the newest version | The move can be agreed just after the answer. And a zone that is cut off could unpark nothing. |
| A lock that runs out | A command can pause for longer. |
| A lock that the shard ends after some seconds of silence, as it does a drain | It needs a timer, and a command that keeps repeating it. A drain costs something while it stands, but a pin does not. |
| **A pin that names a version, and is judged only when somebody unparks (built)** | Paxos already decides what the next version is. An order to unpark has the nodes propose one that changes nothing, and the command's can then no longer be agreed. |

No entry lifts a pin. One could be logged by a leader that knows the next version, and then be read by a successor that does not. A node may also know a version whose actors it cannot compile. So the leader compares the step that it runs with the step of that version.

The price: after an `apply` that died, a zone that is cut off from most nodes cannot unpark those machines until it is back.

## Alarms

An alarm named its fixed set only if stops were paired, and the receiver guessed from its own layout whether a set was fixed. Now each alarm says so, in the byte that held an `Option`. A leaver drops a resume of its old set. A shard takes a stop of a dynamic set that it does not know, since a needless stop is safe.

An alarm's stop has no sender that could be told `Unconfirmed`, so the fence did nothing for it.

| Option for a stop that is raised under an old layout | Why or why not |
|---|---|
| The receiver passes it on to the members that it lacks | Every old member's shard would, and the raiser's count of raisings would have to follow it. |
| The raiser repeats it once it has the layout | It would have to keep each settled alarm for as long as it may be behind. |
| **A new member waits for every shard that can raise it (built)** | Those shards are only added to the ones that must have the fence. A zone that is down then also blocks a change of a set that its rules stop. |

Where stops are not paired, an actor that two of an alarm's sets name gets one alarm, for the first. If it has left just that one, a stale resume is dropped though the other still stands for it. That leaves it stopped.

## Other ways that were checked

| Way | What holds |
|---|---|
| A timer, or a broadcast with a late release, resumes after the move | `unpark` stops the machine anew, which supersedes both. A test shows it. |
| A group, or single sends, to the members of an old list | They name actors and no set, so nothing can tell them from a resume that is meant for the leaver. The manual says so. |
| A hook, a report or any other turn of a parked machine | By reading: all commands pass one check, and the machine is stopped anew when it is unparked. |
| `release machines` and `release restart` | By reading: neither ends a parking. |

## Evidence

The swarm (test `growing::swarm` of `turns`) makes three random changes of all these kinds for each seed, under random faults. `parked_machines_move_and_retire_and_so_does_their_zone` takes the same steps on real processes, and passed 10 of 10 runs on four busy cores.

| Seeds | Build | Result |
|---|---|---|
| 1000 to 1389 | The first with zones | 1031 moved a leaver. 1127 was the test's own error: it left a machine parked. |
| 10000 to 12999 | With the first fix | 11080 moved a machine whose endpoint had retired. |
| 20000 to 22999 | With both fixes | All passed. They had 5,035 moves, 1,605 retirements and 884 retired zones. 2,447 stops lacked a running member, and 362 resumes reached a stopped leaver. Two of the checks were made stricter afterwards, and seeds 30000 to 30199 passed those. |
| 0 to 39 | Planted: a leaver takes every resume, and every `unpark` counts | 6 seeds failed, and so did 5 of the 11 tests in `growing::moving`. The two errors were not planted apart. |
| 0 to 99 | Before pins, with operators who unpark at any time, and alarms | In 6 seeds a machine moved. One of those was the test's own error: two moves of a cart had cancelled out. Six new scripted tests failed too. |
| 0 to 299 | With pins | 6 failed, all by the test's errors. Two had such moves. Four waited for the pins of a zone that had been cut off for longer than it may answer reads. |
| 40000 to 42999 | With pins, and the test mended | All passed. They had 4,882 moves, 1,498 retirements and 910 retired zones. 1,580 changes met an `unpark` between the pin and the vote, and 173 met one at a shard that was cut off. 470 alarms were raised in such a shard. |

The mended swarm was not run on the old code again. `growing::unknown_sets::an_alarm_stops_the_machine` does not force the alarm to arrive ahead of the layout, and a new dynamic set starts stopped anyway, so it shows little for that sort.

A joiner of a fixed set gets every paired stop that a member is under, also one of that member's other set. Only that button's resume to the machine itself ends it. That is safe, and may surprise.

No run measured what a move costs under load. In the simulator, no stop of either set failed during one. Python and C have no test of their own for moves.

## Not built

- One actor cannot move to another shard, since its address names the shard.
- Dynamic sets' first members and candidates, and endpoints' senders, change only by growing, or at a full stop.
