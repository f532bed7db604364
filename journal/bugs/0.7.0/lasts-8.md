# lasts-8: a safety move was handed over ahead of a watchdog's stop

Status: fixed

Found in the simulator, with the rule's first form in place. A gateway came back from a fade, and was handed a move from before it and then the stop that a `demand` rule had sent to its endpoint.

Cause: it is [lasts-4](lasts-4.md) for an alarm, which has no turn to mark its command as a stop's.

Fix: an alarm whose kind is a stop is marked too. See [every stop brakes](../../every-stop-brakes.md).

Tests: `shared_gate::nor_does_an_earlier_safety_command_of_the_same_actor` in `crates/tidegate/tests/turns`.
