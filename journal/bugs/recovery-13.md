# recovery-13: a gateway that kept attaching pushed other machines' stops out of the history

Status: fixed

Found by an independent test of recovery (a model). It took 8,000 tries. See `testing/bugs/recovery/attaching-empties-history.py`.

Cause: attaching and leaving shared the safety ring, at any rate.

Fix: each endpoint has a ration there, of 20 at once and then one in ten minutes. The rest go to the other ring. Default stops that such a gateway causes are stops, and are not rationed.

Test: `history::a_gateway_that_keeps_attaching_pushes_out_no_stop`.

Cost: such a gateway pushes out the other ring's events instead.
