# hands-1: a watchdog's stop to an endpoint braked nothing at its default priority

Status: fixed

An outside test showed it in 3 of 3 runs of each of three forms. The alarm was due at 300 ms. An older move followed it at 3,004 ms, or held it up until 3,720 ms.

**Cause.** An alarm to an endpoint has the priority `control` unless its rule says otherwise. Below `safety`, a stop was an ordinary command in its actor's queue. So was one that an ordinary handler sent.

**Fix.** A command whose kind is a stop is a safety command, whoever sends it, and has the standing of a stop's command. One that is too large for that follows a `GoSafe`. One with a release time stays ordinary, since it is meant for later.

Putting `GoSafe` ahead of every such stop would also have braked. But gateways would get a signal that they never had, and the stop itself would still wait behind holds.

**Cost.** A handler's `stop` at `control` now cancels older commands to that endpoint that have not been handed over, and `status` reports it if it is late. Each turn's effects are read once more.

**Test.** `hoists::stops` in `crates/tidegate/tests/turns`.
