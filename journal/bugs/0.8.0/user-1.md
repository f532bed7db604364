# user-1: the release of one zone let a carrier drive in another, which nobody had checked

Status: fixed

An outside test found it, in 4 of 4 runs. A carrier had crossed from the yard's dynamic set to the quay's. After a power cut, `release restart --zone yard` let it drive on the quay.

**Cause.** A restart's hold belonged to a shard, and a crossing changes an actor's sets but not its shard. For the same reason a restart of the quay alone held none of its visitors.

**Fix.** The hold of a set's primary owner [also holds the set's members](../../restores-keep-still.md#visitors) in other shards. `actors` shows `restart` for them.

**Cost.** While an owner is held, each shard that may join its sets asks it once a second. A visitor is free a commit and a hop after the release. If its own zone restarts while the owner's is down, it stays held until that zone is back, or it leaves the set.

**Test.** `a_machine_that_has_crossed_is_held_until_both_zones_are_released` and the two after it, in `turns/restarts.rs`.
