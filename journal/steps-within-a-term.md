# Taking a step of a change within a term

## The problem

[Each step of an `apply`](applied-steps.md) handed every shard over and back, since only the start of a term took a layout up. Bookings end with their leader, and a hand-over leaves a gap of some milliseconds. So accepted groups and held messages missed ([steps-1](bugs/steps-1.md)). With 1,500 held messages a second and windows of 5 ms, a simulated drill showed it every time.

## Options

| Option | Why or why not |
|---|---|
| Wait longer for a lull. | Steady traffic has none. |
| Pick the time of the hand-over, and accept nothing whose window lies in it. | What was accepted an hour ago may lie there already, and groups would still lose their bookings. |
| Start a new term on the same node. | It needs an election all the same, and drops the bookings. |
| Skip the shards that a step does not concern. | The busy shards are the ones that it concerns. |
| Take the layout up between two turns (built). | Nothing is lost. The risk is a value that was derived from the old layout, and is forgotten. |

Only the last was built. A term's start and a step make the same calls, for the step, the rules, the recounts, the sets and the default stops.

## What a new term had dropped for nothing

These were found by going through every read of the cluster, the rules and the program under `leader/`.

| Derived from the old layout | Now |
|---|---|
| Jobs, large turns that are half logged, keys that a worker is reading | The step waits until there are none. |
| Decoded actors, which hold the directory | A worker frees them. |
| A waiting message's footprint and terms | They are worked out again. |
| A timer on the schedule that no rule saw | It gets the message that rules see. Otherwise it would pass a new rule. |
| Claims at keepers | One stays if the new rules would make the same, so it keeps its place in the queue. |
| "This pass is from before the edit", which was told by its term | It is told by its number too. |
| Answers to polls, which named only the term | They name the step within it too. |
| A joiner's answers from the warden | It asks again. |

A leader waits until a follower has announced the same version. Otherwise its death would leave a log that no survivor may lead, and a stop would wait for a download.

A leader with several workers may never have all idle. It could stop feeding them, but then the longest turn would make others miss. After 2 s it hands over as before, with the same risk as a `move`.

## Revocations across an edit

A permit that was decided before a revocation must not count, even if an edit replaces its rule meanwhile. A key's keeper follows from the rule's identity, so the new keeper has no dates. It used to take its own start for a revocation of every key, which superseded any permit in flight ([steps-3](bugs/steps-3.md)).

| Option | Why or why not |
|---|---|
| Keep each key's keeper. | Stored cells are found by that hash. |
| Copy the dates within a shard. | It helps only edits that leave the keys in place, and the recorded case moved them. |
| Run the old permit, and let it open nothing. | Its handler would run after a real revocation too. |
| Keep the old rule until no older permit can remain. | A permit may be held for a day. |
| Ask the old keepers for the age of their last revocation (built). | It costs one more poll. A revocation still counts for every key, as any dropped date does, but there must have been one. |

An edit from local to shared or back still counts as a revocation, since there are no keepers on one side to ask or to tell.

## Wrong guesses

- **That the reason for which an item is held can be cleared with its footprint.** A timer that kept its claim then never heard the reason as news, and was never missed. The whole suite passed. Of 1,500 fresh seeds of `every_rule_holds_while_running_nodes_take_up_others`, 8 failed.
- **That all three seeds of steps-1 were hand-overs.** Seed 400,000,351 still misses a group. Its workload does so in 8 of 40 seeds with no `apply` and no fault, so that is [drill-6](bugs/drill-6.md).
- **That the command left out a step because of a fault.** It printed the step that it found at each look, and the nodes can pass one between two looks. It now works the steps out as the nodes do. Doing so showed that a command whose change somebody withdrew either reported success, or waited for the withdrawn shard until its timeout.

## Figures

All are of 253e136b or just before.

| Run | Result |
|---|---|
| `every_rule_holds_while_running_nodes_take_up_others`, seeds 1,000 to 2,499 | None failed. With hand-overs, one did. |
| `swarm_of_applies`, seeds 0 to 199 | None failed, in 4,447 changes, 556 withdrawals and 6,000 stops. |
| The swarm's seeds 400,000,000 to 400,000,199 | One held message missed beside a flood, in seed 400,000,197. That workload does so in 3 of 24 seeds with no `apply`. It was not traced, so the hand-over after 2 s is not ruled out. |
| `fuzz/steps.py`, 27 runs at a load of up to 96 on 32 cores | All 216 changes ended, and each of 177 commands that ran to its end told every step. None of 2,477 stops to the changing set failed, nor of 189 stale ones. All 492,620 other messages were delivered. Of 24,631 stops to another set, 8 missed their 20 ms, against none before at a load of up to 69. |
| 100 machines join 1,000 simulated nodes | 4.8 s, as before |

`bench/applying.py` on 200 nodes, three runs on one 32-core machine:

| Change | Now | With hand-overs, on another day |
|---|---|---|
| Buy 100 machines | 5.1 to 5.7 s | 4.7 to 4.8 s |
| Change a window | 3.3 to 3.4 s | 2.9 to 3.0 s |
| Move a crane | 8.0 to 9.1 s | 7.1 to 7.2 s |
| Retire a crane | 6.2 to 6.3 s | 5.4 to 5.5 s |
| Stops that missed 20 ms | 2 of 595 | 0 of 548 |

The guess was that this would be quicker, and it was not. The host withheld about 50 core-seconds in each run, and the old build was not run beside it, so the cause is not known. A move's two waits for senders take 3 s. Most of the rest seems to be work on the files: on 20 nodes with 1,200 actors, a node's layout thread took 150 ms for its start and the four changes, in a flat profile, and 200 nodes do that at once. To vet on one node first, and to keep compiled rules from step to step, was not tried.
