# doors-2: after a power cut, a timer that rang long afterwards silently opened nothing

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). It took a timer that was pending over a reboot, and a rule about its terms. The fixes of [cores-2](cores-2.md) and [cores-6](cores-6.md) had made it more likely, and silent. Script: `testing/bugs/doors/timer-opens-nothing-after-power-cut.py`.

Cause: for a rule's deadline, such a timer is as old as the lost time may make it. That same time ordered it against closings, so all that followed the boot counted as later.

Fix: it is ordered by when it fell due on the shard's own clock, as any other timer is.

[The rule of restarts](../restart-after-stop.md) has since replaced this fix: a timer is as old as the turn that set it.

Tests: `decided::what_a_closing_sets_in_its_own_turn_opens_it_through_full_outages` and `decided::a_timer_opens_only_if_it_was_set_after_the_stop` in `crates/tidegate/tests/turns`.

Cost: none.
