# No machine restarts by itself

## The problem

Up to 0.7.0 a power cut needed no operator, and each way in which disks could go back had its own detector: tokens, marks, briefings, witnesses. Three releases added such cases, about 3,400 lines in all, and outside tests (models) kept finding the next. Whole machines that are rolled back have the very bytes of ones that lost power, so the last cases could have no detector. On real processes a stopped machine drove in 3 of 3 runs after such a rollback, and in 3 of 3 when only two nodes went back. After the manual's own restore, a timer from the backup resumed it in 4 of 4.

## Options

A simulated search stopped a machine, rolled whole nodes back unmarked, and asked it to drive.

| Rule | Seeds of 1,000 in which it drove | Why not |
|---|---|---|
| 0.7.0 | 272 | |
| Treat a stop of all replicas as a restore, which a broadcast resume ends | 68 | One replica can run on and have missed the stop. An actor's timer can send the resume. A cut in one zone stops other zones' sets. The resume also ends the real stops from before the outage. |
| A generation for each forced start | Not built | The ordered side may be the stale one, and a rollback that nobody announces has no generation. |
| **Hold the machines after each election of all members, until an operator's order** | 0 | Chosen. It asks nothing of the disks, runs no handler, and changes no latch. |

The price is an order after each blackout, which reverses 0.7.0's choice. Machine-safety practice asks for one too: IEC 60204-1 forbids an automatic restart where that is dangerous (only a summary of it was read). A key in the rules file that turns the hold on was rejected, since old clusters would keep the bugs.

The detectors stay. They guard data, and the hold guards only machines. By reading, at most 315 of their lines could go, each at the price of a promise.

## An order ends only what it was given for

The first order named a hold by its name alone, and the command repeated it for a minute. So it freed a shard that restarted while it waited, and one that found the packet in its socket.

| Way | Verdict |
|---|---|
| The order carries a log index | Disks that go back use indexes again. |
| The command takes whatever its first survey finds | Connecting can take seconds, and a shard can restart in those. |
| **Each hold is listed with a mark and an age** | The mark is a digest of the term and of when the hold last began, so a late packet is void. The command quotes a mark only if the hold is older than the command itself. It can therefore wait for a silent shard, and survives a change of leader. |

All four sorts of hold now go through one list and one order. Their names were not merged. A timer may run `release restart` on a site that restarts unattended, and that must never end the holds of a loss that was found.

`release restart` succeeds when nothing is held, so that a procedure can always give it. `status` always lists the hold but keeps its exit code: as a trouble, the hold made 18 tests on real processes wait for ever, and it would do the same to users' scripts.

## Other shards' commands

A held shard refuses only its own actors' commands. A planner in another shard could still drive a shared endpoint, and three tests of 0.7.0 even expected that.

| Way | Verdict |
|---|---|
| The held shard tells the other shards | One that is cut off from it, and reaches the gateway, goes on. |
| Each command to a shared endpoint is confirmed by every equipment shard | A commit for each move, in each shard. |
| Replicas say "held" in their answer to the gateway's call | It comes up to a second after the "go safe", and a follower that is behind would lift it. |
| **The gateway bars the others on any sign of a hold, and only the leader's committed answer to a later question lifts that** | Chosen. It costs nothing while no hold stands, and nothing on an endpoint of one shard. |

The price: a shared endpoint takes no move until each of its equipment shards has welcomed the gateway.

## Smaller choices

- **The hold's "go safe" counts as no stop.** Its gateway is seldom back within the 50 ms, so it raised a false `stop_failed`. A longer life would not help a gateway that never returns. It is still logged, since it supersedes the commands from before the outage, and since the gateway's answer shows a rollback before the order is given.
- **Actors' resumes are superseded until a found loss is released.** With the hold alone, the backup's timer still ended the default stop, and the machine drove after the order. After a mere power cut they count, since no stop is known to be missing. A timer that fires after the order counts too.
- **That "go safe" is marked as a stop's brake.** At first it was a plain one, and waited its turn on the line. An outside test (a model) then saw a safety move from before the outage handed over ahead of it, 1.6 s after the restart. The swarm had missed that, since its moves are ordinary commands.
- **A second election at a first start is no restart.** A member that misses the first entry asks for one, and an outside test (a model) saw a new cluster held for that in 1 of about 15 starts on busy cores. The first winner now remembers the other members' processes, and holds nothing while those are the same. "No turn has run yet" would be the wrong test, since disks can go back to just that state.
- **The simulator plays an operator.** Without one, 88 of about 1,300 simulated tests fail, since they restart shards to test other things.

## The swarm

`restart_swarm.rs` draws outages of two or three nodes, marked and unmarked rollbacks, a third node that missed the last stop, and orders that the network brings again. It fails if a gateway is handed a move between a restart and its order, and, until a disk has gone back, if the order starts a stopped machine or leaves a running one still.

With the hold taken out, which is how 0.7.0 behaves, a machine restarted by itself in 185 of 200 seeds. With it, seeds 300000 to 302999 all pass. The test suite keeps a like control, in which each hold ends at once.

It found one bug, in about one seed of 1,000. When the same disks were put back twice and the time was lost, both starts gave their first "go safe" the same number and the same time. The gateway took the second for a repeat, so it did not learn of the hold, and another shard drove a shared belt. The leap of the clock after a blackout now has up to a millisecond that is drawn from the term, and a gateway heeds a hold's "go safe" even if it seems a repeat.

The swarm's first judge was wrong. It failed 33 seeds among the first several hundred, since it counted a shard as held while that still waited for an operator to choose among its disks. Until a shard has restarted, other shards command its shared endpoints for up to 10 s, as in any outage.

## The fault model

Each counted turn is on two disks. If both go back, nothing in the shard has it, and if an operator says that live nodes are gone, no packet can contradict that. The manuals of etcd, TigerBeetle and TiDB promise no more. So these notes are limits now, each with its proof: [rollbacks-1](bugs/0.6.0/rollbacks-1.md), [tokens-1](bugs/0.6.0/tokens-1.md), [mounts-1](bugs/0.6.0/mounts-1.md), [admitted-9](bugs/0.6.0/admitted-9.md), [admitted-12](bugs/0.6.0/admitted-12.md), [history-5](bugs/0.6.0/history-5.md), [recovery-5](bugs/recovery-5.md) and [closing-1](bugs/0.6.0/closing-1.md).
