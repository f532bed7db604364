# moves-1: a machine that is unparked during its move can be skipped by a stop

Status: open

Known from the design of [moves](../live-moves.md#a-wrong-guess). It needs an operator to act against the manual, which says to unpark only once `apply` has succeeded.

`apply` has seen that the machine is parked, and its version is agreed, but the machine's shard has not heard of that. An operator whose client has not heard of it either unparks and resumes the machine. Senders that have the version stop its old set, skip it, and are told `Delivered`. The same holds for a machine that retires.

It ends when the shard hears of the version, and parks the machine again. Until then `apply` does not succeed. An operator who has the version is refused.

A fix would have the shard log a lock before the version is proposed, which ends as an abandoned drain does.

There is no test that is expected to fail. `growing::moving::a_shard_that_has_missed_a_change_does_not_unpark_for_an_operator_who_knows_of_it` shows the machine moving after such an order.
