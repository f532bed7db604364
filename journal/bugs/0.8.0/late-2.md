# late-2: a button's late stop of a set missed a machine that had just been added

Status: fixed

The [oracle of stops](../../oracle-of-stops.md) found it, with seed 13457 of `RULES=1234`. It was shown only in the simulator. A button with an old layout was cut off, and stopped a fixed set while `apply` added a machine. The stop later reached the old members. The new one had only its default stop, which any resume ends.

**Cause.** A client sends a stale broadcast to the members that it lacked once that has had a success. A late stop has none.

**Fix.** A shard's word that it has logged the stop counts like a success.

**Left.** A stop whose sender is an actor, or has ended: [bollard-7](bollard-7.md).

**Test.** `oracle::a_late_stop_reaches_a_member_that_its_sender_did_not_know`.
