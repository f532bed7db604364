# Old disks, dead nodes and the time across restarts

## The problems

Each was reproduced on 0.3.0 with real processes.

- After two moves, a former member with its old disk, a wiped one and one present member with an old copy elected a second copy of the shard. Its higher epoch then replaced the true one, and a delivered stop was gone. The zone was asked only when two logs were empty.
- Two unmounted volumes after a blackout lost a delivered stop, and putting the disks back did not restore it.
- One dead node and one restart halted a shard until an operator acted.
- A planned stop of all processes, or a restart of two while the third ran, missed every waiting message as `expired`.
- A node whose syncs never returned answered every packet, so it kept its seats and was called healthy.

## Membership

The design came from an abstract model that compared rivals. We built its winner and did not run the rivals again.

| Rival, in that model | Result |
|---|---|
| "Out" and "in" as marks of their own | loses a commit |
| Move to a spare at once | halts in a zone of three |
| Trust a mark of clean shutdown | forks, since backups contain the mark |
| Trust a monotonic counter | safe, but halts after a death and a crash |
| A roll call that asks once, or allows two silent nodes, or is skipped for any survivor | each forks |

**Out is a change of seats.** The stored `Seats` could not grow a field, so the member that is out has the top bit of its number set.

**Asking twice** became one rule: a run's first answer begins a new round, and only answers to the present round count. Two fixed phases would hang when a node of the first phase dies and a late one answers. Seated members are not asked, since their votes say the same, so a zone of three sends no more than before. The candidate keeps the members' standings while it waits. Probing again when the roll ends could have begun a second election on top of the first.

**Three empty disks** in an old zone looked like a new shard, and shards can be appended to a running zone, so "nobody has data" is the wrong test. Each node now keeps a bit for every shard that it has heard of a leader for. Rewriting those bits is also how an idle node tries its disk.

**A blank newcomer.** The first swarm run halted at seed 97: one disk was wiped just as a move began, which made two blanks within the faults that are assumed. A survivor that has been healthy since before the change, and has welcomed only this run of the newcomer, knows that the newcomer has lost nothing. Where the survivor has restarted too, the shard still waits for an operator.

That wait cannot be removed. Take members A and B, and newcomer C. In one history B is wiped before C has caught up, and A restarts. In another, C catches up, B and C commit an entry that A lacks, both lose their disks, and A restarts. All three then hold the same bytes. The first history has lost nothing, and the second has lost a committed entry to two bad disks, which only `--accept-loss` may do. A mark on A that C has caught up does not help, since A's disk may be an old copy, and to wait for it before C counts would halt the shard whenever A fails during a move.

**Absence** is judged by a question and its answer, not by packets heard. A deaf node and one with a hung disk both go on sending. A first version let a node with a hung disk accept invitations, so it went out and in for ever and was never replaced.

The price: from the vote until the seat is filled again, losing one of the pair halts the shard, even if the third node comes back. No design avoids both halts.

## The time

A replica keeps *marks*: readings of the shard's clocks, each tied to an entry. The winner of a full election needs a bound on the time since its own last entry. A voter's bound for an earlier entry gives one, less what the two entries' slow clocks prove to lie between them. So a voter that is far behind costs only the drift over the gap.

| Considered | Why not |
|---|---|
| Adopt the survivor's clocks | They are no bound for entries that it never saw. |
| Add the bound for the common entry to the last entry's time | Overstates by the whole gap between them. |
| Write a mark once a second, for a committed entry | After a quiet hour the entry is an hour old, and the first message gets 7 s of doubt. A planned stop always logs a last entry. |
| Let the wall clock veto a mark | A step of the wall clock would then drop accepted work. |

So a mark is written with an entry, in the same sync, when the last marked one is a second older or of another term.

**Senders.** After a true blackout the shard must serve stops at once, so its fast clock still jumps. Waiting messages are kept off the agenda, and each sender is asked for their ages, 512 at a time. One witness could date them all, but with the drift over its own message's age. The sender's further ordinary frames are dropped until it has answered, which keeps send order with no new state.

## Two swarm seeds

Seeds 1880 and 910001188 of 0.3.0 each refused one 50 ms message in the calm. We expected slow recovery. Both were planned hand-overs back to a shard's home. In one, a message reached the leader while it took no new work, and its repeat came at 52 ms. In the other, a group's vote reached the old leader as it left and was repeated 18 ms later, while a message waited behind the group. A leader now passes such frames to its successor, and a follower forwards to the candidate that it voted for. Passing on messages alone cured only the second seed; with votes, both pass on 0.3.0's code. In a scripted sweep of hand-overs, the slowest 50 ms message fell from 26 ms to 18. A first test, with steady traffic from the same sender, passed without the cure too.

## Checks

Walks that take one step at a time seldom move a shard twice. With `--spells` they also take long steps: a calm spell among some nodes, or a restore of several disks from one version of the seats. The walks found each of these planted bugs:

| Planted | Walks allowed | Violation |
|---|---|---|
| No roll call unless two logs are empty, as in 0.3.0 | the quick suite | a leader lacks a committed entry |
| Two nodes may stay silent | 15,000 | a term has two leaders |
| Two blank members do not wait | 4,000 | a leader lacks a committed entry |
| A member that was out returns healthy | 4,000 | the same |
| A newcomer that restarted still counts as new | 4,000 | the same |

They did not find that any survivor skips the roll call, in 23,000 walks, so a scripted test has that story. The second answer of the roll call was not planted.
