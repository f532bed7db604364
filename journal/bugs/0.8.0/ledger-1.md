# ledger-1: a closed office display failed every tandem lift

Status: fixed

An outside test showed it in 3 of 3 runs. Each member also sent a bulk note to a display whose client had left, and 5 of 5 lifts were `Missed(GroupAborted(NotAttached))`. The fix of [user-9](user-9.md) brought it in, and no release had it.

**Cause.** A member's check asked the hold's question, for which every endpoint that equipment can send to is a machine.

**Fix.** A send below `control` to an endpoint that is no actor's own and has no trip is a note. The check passes over it, for holds as for gateways. [The decision](../../groups-and-machines.md) has the options.

**Cost.** A note at `control` still needs its display, and a shared machine that is commanded at `normal` is not checked.

**Test.** `a_note_to_an_endpoint_that_is_no_machines_own_needs_no_gateway` in `crates/tidegate/tests/turns/hoists/tandems.rs`.
