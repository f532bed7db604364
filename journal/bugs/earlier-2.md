# earlier-2: a crashed gateway's successor had its stops reported `Unconfirmed`

Status: fixed

Found by an independent test of earlier findings (a model). It happened from the 129th stop on, for a minute. See `testing/bugs/earlier/successor-stops-unconfirmed.py`.

Cause: a gateway reports the oldest 128 outcomes above a floor, and its predecessor's unsettled command held that floor down.

Fix: the floor is the first command that this gateway itself has to report on. The leader no longer asks about its predecessor's either.

Test: `hand_overs::a_stop_that_died_with_a_gateway_holds_up_no_report_on_its_successor_s`.

Cost: none.
