# latch-5: one zone's resume ended a button's stop of another zone

Status: fixed

An outside test of [the table of stops](../../stop-tables.md) found it. It took no fault. The latch rightly stayed set, and any other button could then clear it.

**Cause.** An unpaired row ended with the resume of any set.

**Fix.** It does not if each of the two sets has its own default stop, since the latch then has a flag for each. The first fix missed fixed sets, as in [latch-4](latch-4.md).

**Cost.** Only that of latch-4.

**Tests.** `one_zones_resume_ends_no_stop_of_a_zone_that_has_its_own_flag` and `a_fixed_sets_resume_ends_no_stop_of_a_zone_that_has_its_own_flag`, in `turns/stopped_sets.rs`.
