# backlogs-5: five more walks depose live leaders

Status: partly fixed

Found by an independent test of backlogs (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise. A few accepted messages miss; stops mostly get through, by a takeover.
- Takes: plain use, no fault. Beside each load go 200 stops a second, and 200 control messages with 50 ms to two other planners of that shard.
- Saw: the table, for 16 s (`group` and `timers`: 31 s). Every control had no takeover and no failure, at least twice. | argument | load | takeovers | also | cause | |---|---|---|---|---| | `broadcast` | one planner's bulk to 60,000, every 3 s | 29, 29, 32, 32 | 1 to 4 stops failed; 3 to 8 control messages missed | A2: the turn is applied whole (state/mod.rs:343,281) | | `retire` | 20 retirements a second beside 500,000 waiting | 20, 22, 21, 27 | 56 to 85 of the 300 spawning messages failed | A3: leader/route/upkeep.rs:96 walks all items every 50 ms | | `retire-keys` | the same beside 500,000 keys | 52, 45, 51, 47 | 0 to 3 control messages missed | A3: upkeep.rs:99 walks all cells | | `group` | a group every 6 s beside 200,000 waiting | 9, 33, 31, 34 | 0 to 2 control messages missed | A6: leader/schedule/mod.rs:183 builds an index, which upkeep.rs:81 drops | | `timers` | checkpoints with 500,000 timers that have deadlines | 18, 9, 17 | 1 control message missed, in one run | A7: shard/snapshots.rs:212 copies `timer_terms` (state/added.rs:66) | As many timers without deadlines (`timers --act plain-timers`) gave 1 takeover.

Fixes, with their tests in `step_work` and `ruled_backlogs`:

- `retire`, `group`: the schedule always keeps its items by actor, and counts each actor's items. So nothing is built for the first group or the first long turn, and a retired actor's items are found directly and ended 512 a step. It costs every turn an insertion and a removal in a tree and in a map.
- `retire-keys`: cells are looked through 8,192 a tick (`leader/route/clearing.rs`), in an order that misses none while the table grows or shrinks. Beside 500,000 keys, a retired actor's stay for about a second.
- `timers`: the terms of timers, fences and groups' decisions now lie in the shared buckets that timers had (`tables/buckets.rs`). The format is the same.

A turn's sends are still applied whole. A fix for `broadcast` was built and undone: beyond 2,048 sends to actors, a turn logged the rest as one list, which the leader sent in slices, and the actor's later sends queued behind it. It caused [ways-1](ways-1.md), [ways-2](ways-2.md) and [ways-3](ways-3.md), which are worse, and did not end the takeovers.

The simulator now counts each step's work (`meter.rs`), and fails a node that passes a bound.

With that list's slices at full speed, `broadcast` had 17 and 29 takeovers. At one slice a tick it had 10, no failed stop, and 2 control messages of 3,200 missed, on four cores that were shared. Its control had none. A profile shows every node's own thread busy for 10 to 50 ms on end with the 60,000 turns, each of another actor. Which steps those are was not found.

Since [ways-1](ways-1.md), a broadcast's message is logged once. In one run each on shared cores, `broadcast` had 39 takeovers before that and 26 after. Three steps still grow with the recipients: the leader's compiling of the turn, its applying of it, and each follower's. In the turns that follow, the profile's first entries are lookups of actors (`Rows::spilled`).

It is closed by a limit, and not by a faster step. A turn that broadcasts to a fixed set of over 10,000 now fails at once, with the reason. A refusal for each recipient would cost as much as the broadcast. In one run each on seven idle cores, 9,999 recipients and the refused 60,000 gave no takeover and no failed stop. Stops, changing sets and a handler's own loop of sends are not limited, and were not measured at that width. Test: `large::a_broadcast_to_ten_thousand_is_delivered_and_a_wider_one_fails_its_turn`.

## What is left

A loop of 60,000 sends has no limit, and takes two million units of work in one step. So do many small records.

[A second design](../send-lists.patch) had a job pack over 1,024 sends or records into a list, which the leader posted in slices while the actor had no ordinary turn. It passed these tests, and was undone, since an outside test soon found [five worse bugs](0.8.0/fender-1.md) in it. Both designs broke where a safety turn meets a turn that has counted and is not yet applied.

Tests, expected to fail: `a_turn_s_loop_of_sends_is_applied_in_slices` and `a_turn_s_many_records_are_published_in_short_steps`, in `largest` in `crates/sim/tests/contract`.
