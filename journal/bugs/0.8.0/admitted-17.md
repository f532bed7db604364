# admitted-17: `status` says "healthy" and exits with 0 while no machine can be braked

Status: fixed

An outside test (a model) found it in 0.8.0. After the only gateway was killed, `status` said "healthy", then "1 of 1 machines CANNOT be braked", and exited with 0, in 4 of 4 runs.

**Cause.** Gateways did not count for health.

**Fix.** One that is silent, deaf or hung does, unless its machine is parked. One that has left, or has never attached, does not. The find's second case is [admitted-26](admitted-26.md).

**Cost.** A script that waits for `status` now waits for such a gateway too, or for `park`.

**Test.** `testing/bugs/run.py admitted-17`.
