# admitted-16: a gathered timer loses its permit to an earlier revocation

Status: fixed

Found by an outside test of admitted bugs (a model). The group counts, but grants nothing.

Cause: by reading, a new leader judges the member again and finds no date, which is older than every revocation.

Fix: the turn's own changes take its timer out of the log, and with it the time at which that was set. A new leader now notes that time when it takes the member over.

Test: `decided::openings::a_gathered_timer_keeps_its_permit_through_a_takeover_before_its_verdict` in `crates/tidegate/tests/turns`, at 60 moments. Its first version tried one, and passed without the fix.

Cost: none.
