# admitted-11: a first stop's move was handed over 1.5 s after a later stop was delivered

Status: fixed

The manual warned of it, and an outside test showed it in 4 of 4 runs, with a handler that lowers the load and a gateway that stalls.

**Cause.** The gate took every command of a stop's turn for a brake. Such a command gave way to no later stop, and needed no confirmation however old it was.

**Fix.** The gate asks whether the command itself may move the machine: it may unless it is a stop or "go safe". One that may becomes `GoSafe` if a later stop's command waits behind it, or if it is over 100 ms old and unconfirmed. The second part covers a gateway that has not heard of the later stop. It does not wait for the confirmation, since that would delay a brake.

**Cost.** A gentle stop's command that comes over 100 ms after its turn began can become `GoSafe`. Declaring its kind in `stops` prevents that. Each safety command is one byte longer.

**Test.** `a_later_stop_makes_an_earlier_stops_waiting_move_go_safe` and `a_gateway_that_cannot_hear_of_a_later_stop_hands_over_no_old_move_of_the_first`, in `crates/tidegate/tests/turns`.
