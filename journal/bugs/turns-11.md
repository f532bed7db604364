# turns-11: a gateway that left right after a stop lost its receipts

Status: fixed

Found by an independent test of turns (a model). The button was told `not_braked`, and the next gateway was handed the old trip and stopped the resumed machine. See `testing/bugs/turns/dropped-attachment-loses-receipt.py`.

Cause: leaving dropped the answers that had not been sent.

Fix: the trips that it was handed and its outcomes go ahead of each word that it leaves.

Test: `attaching::a_gateway_that_leaves_right_after_a_stop_gives_its_receipts_and_its_successor_no_trip`.

Cost: a larger last packet.
