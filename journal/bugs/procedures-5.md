# procedures-5: while a shard waits between two histories, `status` falsely blames the network

Status: fixed

Found by an independent test of the operator's procedures (a model). Lines of code below are those of a build on the way to 0.5.0.

- At 7c12b0a. Minor.
- How it shows. A pair waits for a choice between histories, on loopback with no fault. For as long as it waits (44 s seen), `status` has `link_silent` for the member that is out: "it does not hear node-1 or node-2 on its first or third port; both ends run, so check the network between them". 4 of 4; `--control` passes. `go-on-without` for the wrong disk works, and loses nothing. It also showed once just after a node's plain restart.
- Cause. Not traced. crates/tidegate/src/observe/health.rs:42-45 reports `observation.silent`, which seems to count members that have no reason to speak.

Cause, once traced: replicas ask each other to show their quiet lanes, but one that was out did not. And a lane counted as silent before it had been asked for, as after a restart.

Fix: a member that is out asks too. `status` blames a link only once it has been asked in vain for a second. Readiness still waits for every lane.

Test: `links::neither_a_restart_nor_a_member_that_stays_out_is_taken_for_a_silent_link`. Script: `testing/bugs/procedures/false-link-silent.py`.

Cost: a port that is closed from the start is named a second later.
