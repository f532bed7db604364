# moves-1: a machine that is unparked during its move can be skipped by a stop

Status: fixed

Known from the design of [moves](../live-moves.md#a-wrong-guess). It needs an operator to act against the manual, which said to unpark only once `apply` has succeeded.

`apply` has seen that the machine is parked, and its version is agreed, but the machine's shard has not heard of that. An operator whose client has not heard of it either unparks and resumes the machine. Senders that have the version stop its old set, skip it, and are told `Delivered`. The same holds for a machine that retires.

The shard now logs a [pin](../live-moves.md#the-pin) before the version is proposed. `growing::moving::a_shard_that_has_missed_a_change_does_not_unpark` failed without it.

An actor that had been added but did not live yet passed the command's check too, since no shard listed it as running. It cannot be pinned, so `apply` now waits for it, and then asks that it be parked.
