# brakes-6: a machine that braked late was reported as braked by the deadline

Status: fixed

Found by an independent test of the gateways (a model), and by another as clients-2. The answer of `braked` and `not_braked` depended on when it was asked for. See `testing/bugs/brakes/braked-after-deadline.py`, `testing/bugs/clients/braked-after-the-deadline.py`.

Cause: word of a brake was taken at any time.

Fix: word that comes after the deadline is ignored. Python, C and `send` use the same code.

Test: `client::a_brake_after_the_deadline_does_not_count_however_late_one_asks`.

Cost: none.
