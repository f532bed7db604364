# admitted-10: an overdue stop braked nothing if the gateway had restarted after the press

Status: fixed

The manual admitted it, and an outside test showed it in 4 of 4 runs, with a stop that was backdated by 3 s. The next move was handed over, and nobody had resumed.

**Cause.** A new gateway's first "go safe" stood for all earlier stops. But that needs no resume, and this stop was refused, so it had no turn.

**Fix.** A stop counts from its call, however it is backdated. And the leader [owes it a turn](../../carried-stops.md) even if it refuses the message, whether or not a gateway asks.

**Cost.** A stop that was `Refused` can still stop the machine.

**Test.** `an_overdue_stop_latches_though_its_gateway_has_attached_since`, in `turns/carried_stops.rs`.
