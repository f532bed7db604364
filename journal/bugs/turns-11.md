# turns-11: a gateway that left right after a stop lost its receipts

Status: fixed

Found by an independent test of turns (a model). The button was told `not_braked`, and the next gateway was handed the old trip and stopped the resumed machine. See `testing/bugs/turns/dropped-attachment-loses-receipt.py`.

Cause: leaving dropped the answers that had not been sent.

Fix: the trips that it was handed and its outcomes go ahead of each word that it leaves.

That alone left 4 of 12 stops not braked. A replica ignored a last word that the entry of the leaving had overtaken, or that came before the stop itself, and tripped the next gateway. It now heeds both.

Test: `attaching::a_replica_that_hears_late_of_a_stop_or_its_answer_does_not_trip_the_next_gateway`, `attaching::a_gateway_that_leaves_right_after_a_stop_gives_its_receipts_and_its_successor_no_trip`.

Cost: a larger last packet.
