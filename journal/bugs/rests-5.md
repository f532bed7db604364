# rests-5: a member of a group can be passed while its shard changes its leader

Status: limit

Found by a reading of the fix of [limits-4](limits-4.md) (a model), and shown in the simulator only. Two like members arrived 100 ms apart and waited for one place. The first one's shard was without a quorum for half a second, in which the group's other member came. The second got the place. The group is whole, but like members should be filled in order of arrival.

Cause: places are only in the keeper's memory, and it forgets a claim that is not renewed for 120 ms.

By reading, a takeover can swap two members in three more ways:

- They arrived within the network's jitter or the clocks' doubt of each other.
- One's own shard has a new leader, so it counts as having arrived when it was sent.
- One's deadline does not let a keeper's new leader wait 120 ms to hear of all.

## What holds instead

To fill places strictly by arrival at any shard, a keeper must hear from every shard that could hold an earlier member. So one dead shard would halt every group of the rule, though a like member is ready. And two arrivals at different shards within the clocks' doubt have no order that anyone can know.

| Option | Why not |
|---|---|
| Wait for the silent shard | The ready members miss their deadlines, and the group that the rule exists for does not run. |
| Log each place at the keeper | Exact across the keeper's takeovers only. It still must give up on a silent shard. |
| Refuse rules with like members in several shards | "Any two carriers of the zone" is the usual use, and it works. |

The manual now promises the longest wait among those that the keeper hears of. No group is torn, and the member that was passed keeps waiting, so nothing is lost.

Test: `owners::a_member_whose_shard_is_silent_holds_up_no_group_and_joins_the_next` in `crates/tidegate/tests/turns`. It replaces one that demanded strict order.

A second reading agrees. To a keeper, a silent shard that has an earlier member looks like one that has none, so it must wait for ever in both cases or pass in both. A test that demanded strict order called the same function as the test above and expected the opposite, so no code could pass both. It is deleted, and the manual's limits say what holds.
