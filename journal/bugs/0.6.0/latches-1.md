# latches-1: after a restore, routine traffic ends a hold

Status: fixed

Found by an outside test of the fixes to holds (a model), in 2 of 2 runs. A move that was listed under `resumes`, or a heartbeat that grants a permit, freed the machine. The first came with the fix of [ledger-3](ledger-3.md).

Cause: any kind that the rules call a resume ended a hold, and they call all so that may move a machine.

Fix: only `resume` or a trip's resume does. For an actor with neither, it is the one resume that opens an interlock which a stop closes.

Test: `holds::neither_a_routine_move_nor_the_end_of_a_pause_ends_a_hold` in `crates/tidegate/tests/turns`.

Cost: an actor with no such kind, or with several of the last sort, needs `tidegate release machines`.
