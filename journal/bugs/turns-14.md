# turns-14: one alarm counted again and again during a one-way cut

Status: partly fixed

Found by an independent test of turns (a model). The recipient's zone could hear but not answer, and had one turn for each `settle_within`. Script: `testing/bugs/turns/alarm-runs-again.py`.

Cause: a hand-over that stayed unconfirmed was sent as a new message, with nothing by which to know it.

Fix: each hand-over names its row and how often that has been raised. The receiver logs the count, and takes on only what is new. It forgets the count once a later hand-over says that the row is gone. A gateway keeps no such count, so an alarm to an endpoint is still sent again after `settle_within` without an answer.

Test: `origins::each_silence_counts_once_at_a_zone_that_cannot_answer` in `crates/tidegate/tests/turns`.

Cost: a row in the receiving shard for each alarm that it has lately taken over.

What is left has a test that is expected to fail: `testing/bugs/turns/alarm-runs-again.py --endpoint`.
