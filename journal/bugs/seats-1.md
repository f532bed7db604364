# seats-1: seats that 0.4.0 wrote before a restore passed for present ones, and a delivered stop was lost

Status: fixed

An independent test of the fixes to restores (a model) had left a lead: `testing/bugs/restores/pasts.py 13015` lost a message with a member's disk of 0.4.0. Rerun once after the fix of [restores-3](restores-3.md), that seed passed. But the same fuzzer in the simulator lost a stop in 12 of 400 seeds with such disks, and in none without them. Both ways then showed on real processes: `testing/bugs/restores/seats-of-0.4.0-pass-for-present.py`, also with `asleep`.

Cause: such a disk has a made-up proof for its seats, which every history covers. restores-3 guarded only a replica whose own log had gone on.

- A replica with no such log, as a former stand-in, took the abandoned seats and kept its proof of the present history. It passed the two on together, and even a serving shard believed that.
- A member that had missed the restore covered the made-up proof, so hearsay changed its tenure. The roll call then excused the only witness, as in [manual-7](manual-7.md).

Fix, in `replication/src/upgrade.rs`: seats that only an earlier release has proven disagree with older ones that have been proven since, whichever of the two a replica holds. So such a node now also gives way to a shard that serves, and remembers that. The made-up proof stays with its seats, and bears out no tenure.

Tests: `witnesses::no_node_passes_on_the_abandoned_seats_of_0_4_as_present_ones`, `witnesses::a_member_that_missed_the_restore_starts_no_history_of_0_4_while_the_witness_is_silent` and `pasts::nor_does_a_disk_that_0_4_wrote`, in `crates/sim/tests/contract`. The model has no disks of earlier releases.

Cost: such disks now make a shard wait where those of this release do.
