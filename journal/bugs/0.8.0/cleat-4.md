# cleat-4: a gateway that left with a trip open did not withdraw the moves that waited at the machine's other endpoint

Status: fixed

An outside test (a model) found it in 48287d8d on real processes, in 3 of 3 runs. A stop reached only a replica that was cut off, and tripped the motor, whose gateway then got SIGTERM. The winch had a command with a release time, and drove 3 s after the trip. It is a second case of [berth-3](berth-3.md).

**Cause.** Only an attachment braked the other endpoints. A leave could also make a default stop owed, and braked nothing.

**Fix.** Both call one function that does.

**Cost.** One more `GoSafe` for each other endpoint.

**Test.** `growing::leases::a_gateway_that_leaves_with_a_trip_open_brakes_the_machines_other_endpoints`.
