# fleet-11: a machine was never braked again once one of its endpoints had retired

Status: fixed

Found by an outside test, in 4 of 4 runs. Every `send --braked` listed it in `not_braked`.

Cause: a node waited for the word of a gateway that may be switched off.

Fix: a retired endpoint is still tripped, but its word is not awaited. If all of a machine's have retired, it still is, since some gateway must speak for the machine.

Cost: none.

Test: `growing::retired::a_machine_is_braked_without_the_word_of_a_retired_endpoint`.
