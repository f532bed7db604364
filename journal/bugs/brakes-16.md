# brakes-16: attaching again cost a resume, or began without "go safe"

Status: fixed

Found by an independent test of the gateways (a model). Dropping an attachment and attaching at once stopped the machine. An attachment could also begin with a waiting command or a trip. See `testing/bugs/brakes/attach-again.py`.

Cause: the new request overwrote the word that the old attachment had left cleanly. The first "go safe" was queued like any other.

Fix: the clean leave goes ahead of each new request, and the gate hands over "go safe" before anything else.

Test: `attaching::leaving_and_attaching_again_at_once_costs_no_stop`, `a_second_attachment_begins_with_go_safe_whatever_waits`, `an_attachment_begins_with_go_safe_though_a_trip_comes_before_its_program_looks`.

Cost: none.
