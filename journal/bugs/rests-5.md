# rests-5: a member of a group can be passed while its shard changes its leader

Status: open

Found by a reading of the fix of [limits-4](limits-4.md) (a model), and shown in the simulator only. Two like members arrived 100 ms apart and waited for one place. The first one's shard was without a quorum for half a second, in which the group's other member came. The second got the place. The group is whole, but like members should be filled in order of arrival.

Cause: places are only in the keeper's memory, and it forgets a claim that is not renewed for 120 ms.

By reading, a takeover can swap two members in three more ways:

- They arrived within the network's jitter or the clocks' doubt of each other.
- One's own shard has a new leader, so it counts as having arrived when it was sent.
- One's deadline does not let a keeper's new leader wait 120 ms to hear of all.

No further fix was tried. limits-4 says what was weighed.

Test, expected to fail: `keepers::like_members_keep_their_order_while_the_shard_of_the_first_has_no_leader` in `crates/tidegate/tests/turns`.
