# connectors-2: a stop's command swallowed its trip, and the stop was still called braked

Status: fixed

Found by an outside test of clients and connectors (a model). A gateway did not hear the follower that sends the first copy. It got the stop's command and never a `Trip`, in 2 of 2 runs. The same race hung a test in CI.

Cause: the gate took the command as the trip's hand-over, and the spare copies were kept back. We first thought the manual was wrong. But a stop's first command [need not brake](plugs-5.md), so the code was.

Fix: a stop's command brings its trip along, from whichever replica sends it, and the gate hands the trip over first. A gateway's answer now tells a trip that was handed over from one that is only not needed any more, and only the first makes `braked`. Handing a trip over after its command was weighed and left: it could follow a resume.

Test: `named_answers::a_stop_s_command_brings_its_trip_along` and `gateway_swarm` in `crates/sim/tests/contract`, and `testing/bugs/turns/braked-means-tripped.py` in CI.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: each stop's command is longer by a trip, in the same datagram. A command from a replica that never received the stop has no trip, and its stop is then not called braked.
