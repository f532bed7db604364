# turns-14: one alarm counted again and again during a one-way cut

Status: fixed

Found by an independent test of turns (a model). The recipient's zone could hear but not answer, and had one turn for each `settle_within`. Script: `testing/bugs/turns/alarm-runs-again.py`.

Cause: a hand-over that stayed unconfirmed was sent as a new message, with nothing by which to know it.

Fix: each hand-over names its row and how often that has been raised. The receiver logs the count, and takes on only what is new. It forgets the count once a later hand-over says that the row is gone.

That first fix left out endpoints (`--endpoint`). An alarm's ordinary command now carries the same count, and the gateway's client answers a try that it has had before as delivered, without handing it over. An alarm's safety command stays unconfirmed for as long as its gateway is attached, since the line asks for outcomes anyway. Doing that for ordinary commands too was ruled out: one open command would pin its outbox for as long as a dead gateway is not replaced. Ending the alarm as unconfirmed was ruled out too, since a two-way cut would then lose it.

Test: `origins::each_silence_counts_once_at_a_zone_that_cannot_answer` and `each_silence_is_handed_once_to_a_gateway_that_cannot_answer` in `crates/tidegate/tests/turns`.

Cost: a row in the receiving shard for each alarm that it has lately taken over, about 25 bytes on each alarm to an endpoint, and a gateway's list of its last 4,096 alarms. A gateway that replaces one which never answered gets the alarm again, as no one can know whether that had it.
