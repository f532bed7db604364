# fleet-9: parking one machine muted a shared watchdog's stop for the others

Status: fixed

An outside test showed it in 4 of 4 runs. The belt got neither the stop nor `GoSafe` while the actor that kept the rule's key was parked.

**Cause.** The alarm went as an ordinary command of that actor, and a parked actor's are refused.

**Fix.** As for [hands-1](hands-1.md). A command that is a stop passes every hold and parking, from an alarm or from any turn. An alarm that is no stop may move a machine, so it still waits until its keeper is unparked.

**Cost.** None beyond that of hands-1.

**Test.** `a_stop_passes_a_parking_and_a_hold` in `crates/tidegate/tests/turns`.
