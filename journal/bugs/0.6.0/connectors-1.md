# connectors-1: a stop was called braked, though one of two gateways was handed nothing

Status: fixed

Found by an outside test of clients and connectors (a model). An actor had two endpoints, one with a paused gateway. The button repeated a stop of 3 s, and was told that all had braked, for 6 of 6 stops.

Cause: a replica counted the answers. It forgot a stop after a second, took the repeat for new, and then had the trip in two lists, so one answer counted twice. For the same reason an answer that came after a second counted for nothing.

Fix: one record for each stop names the endpoints that have yet to answer, and lasts until they have or the trip is 10 s old. The counter and the second list are gone. A replica whose gateways all answered before the stop came to it now says so too.

Test: `named_answers::a_patient_stop_is_called_braked_when_both_of_its_gateways_have_had_it_and_no_sooner` and `gateway_swarm` in `crates/sim/tests/contract`, and `testing/bugs/turns/braked-means-tripped.py` in CI.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: a replica keeps an unanswered stop's trip for 10 s, and not for one.
