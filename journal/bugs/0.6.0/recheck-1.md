# recheck-1: a restore forgets a second stop of a machine that has a trip

Status: open

Found by an outside test of records under faults (a model). The second stop has no trip. A command that only its interlock guards reached the gateway with no resume, in 3 runs of 3. It is the rest of [admitted-2](admitted-2.md).

Cause: by reading, `hold_machines` in `leader/sets/holds.rs` skips an actor that has any trip.

No fix has landed. It has no test yet.
