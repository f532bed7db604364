# orders-6: after its gateway crashed, a carrier that was joining a second zone was latched for the wrong one

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). It is a variant of [gates-4](gates-4.md). Script: `testing/bugs/orders/crashed-gateway-of-joiner-forgets-zone.py`.

Cause: the welcome counted only sets that the actor had finished joining, found one, and named none. The default stop was then chosen among those that it was entering too.

Fix: the welcome counts those too, and always names the set where defaults go by set.

Test: `stopped_sets::so_does_a_zone_that_it_is_still_joining` in `crates/tidegate/tests/turns`.

Cost: none.
