# lease-1: a stop that comes just after its gateway has attached can trip the machine, and yet not be called braked

Status: fixed

Found by `a_brake_after_the_deadline_does_not_count_however_late_one_asks`, which failed in 1 of 4 runs of its suite on a crowded host, and in 0 of 54 by itself. It came with the [gateway's lease](../../gateway-lease.md). The machine braked all the same.

Cause: a gateway confirms no trip before its first proof, which takes one commit after its welcome. A replica stops repeating a trip once its command has counted. If the proof came later, nobody asked the gateway again.

Fix: a gateway remembers the answers that it gave without a lease, and gives them again once it may confirm. It keeps 128, for 10 s.

The welcome could have begun the lease instead. That needs a change to the wire and a second date for the lease. It would not cover a node that has restarted, which loses its confirmations in the same way.

A zone that dies before its gateway's first proof still has no trip confirmed. That is probably why `one_command_brakes_every_machine_even_in_a_zone_that_is_down` failed in 1 of 10 runs after this fix. Only a lease from the welcome would cover it.

Cost: one more datagram for each such trip.

Test: `gateway_calls::a_trip_that_is_handed_over_before_the_first_proof_is_called_braked_after_that`. The test that found it no longer waits for a commit.
