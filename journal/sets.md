# Spawning, retiring, and sets that change

## Sets

A carrier that crosses between zones must be under one zone's stops at every moment, and under the new zone's once its move is confirmed. A stop may not get slower, or need one more shard to be up.

Only the last option was built. The others were rejected on paper, so they have no numbers.

| Option | Why not |
|---|---|
| Ask a registry, or let it forward the stop | One more shard on the stop's path. A forwarded copy also loses its place in its sender's order. |
| Always send to everyone who may join | Right, but each zone's stop then goes to every carrier, and its report waits for every shard. |
| Send with a version, and send again to newcomers when an answer is newer | A newcomer's stop takes two round trips. Worse, the late copy can fall behind its sender's later messages: a broadcast resume would follow a direct stop. Repairing that needs logged state for every open broadcast. |
| Each client leases each shard's own members | No keepers needed. But any far shard that is cut off makes its candidates `Unconfirmed` in every zone's stop. |
| **Leased rolls from fixed keepers, filtered at the member** | Chosen. The cost falls on the move, which takes a second, and the recipients are known when the stop is sent. |

The argument:

1. A member's own shard takes the set's broadcasts from before any keeper hears of the join. So a list that is too long is harmless, and only one that is too short is wrong.
2. A keeper answers a roll call only after committing an entry of its own, so the roll has every join committed there before the call was made. The client's lease runs from the call.
3. A join is confirmed one lease, plus drift, after the last keeper has committed it. Every roll that lacks it has run out by then, and a client with none sends to all candidates.
4. An actor in a keeper's shard reads the roll of the log that its own turn goes into. A leader that lacks a committed join cannot have a later turn count.
5. An actor leaves only after its joins are confirmed, keepers hear of that only once it is committed, and a broadcast that may have been sent earlier is still taken.

A message for a member is an ordinary message whose kind and payload are wrapped, so no other message grows. Each pays one comparison of its kind at admission, and one at a client's report.

In the simulator, with six nodes and three members, 200 stops each took a mean of 1.870 ms to a changing set and 1.855 ms to a fixed one (`a_stop_goes_to_the_members_alone..`, with `--nocapture`). Nothing was measured on real processes: not the roll calls, nor a stop that falls back to thousands of candidates.

How rules follow these sets is in [synchronizers.md](synchronizers.md#scopes-that-change).

## Spawning

A turn needs the new address at once, but runs on a worker beside other turns. Each term has one atomic counter that its jobs share. An undone turn leaves a gap, which is harmless, since nobody saw its address. A new leader starts after the highest slot in the log, provisional turns included.

Retiring removes the actor in the turn's own entry, and whatever then finds it gone is ended as `Retired`. Freeing the rest means looking at every item and cell of the shard, so it is done at most every 50 ms, for all who have retired since. That scan is not sliced, and was not timed on a full shard.

## Do the tests bite?

Eleven bugs were planted, one at a time: no wait for leases; a lease that never ends; confirming on the first keeper's answer; a roll given without a commit; leaving before the join; turning away a stop sent before leaving; a shard that is no keeper trusting the first members; a new leader dropping moves; a new leader reusing a provisional turn's slot; a safety turn logged after its actor retired; a retired actor's cells kept.

The first tests missed three: the stop sent before leaving, the reused slot and the late safety turn. Sweeping faults over time never held those windows open, so each now has a test that does.

## A blackout just after a leave

The audit saw a broadcast reach an actor 5.8 s after it had left the set. All three nodes had gone down 0.19 s after the
leave, and no clock had counted the 5.5 s without power, so the broadcast *might* have been sent first. Our guess had
been that delivering in doubt is the safe side. It is for a stop, and not for a resume.

We could have written the exception into the manual. Instead such a broadcast is now refused as `ClockTooUncertain`
(1d01e32), and the time since a node restarted counts as surely past if its disk had the last entry (5830430), which
settles most cases. The audit's check is unchanged.
