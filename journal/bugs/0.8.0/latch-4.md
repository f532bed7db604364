# latch-4: a late stop had no turn beside another zone's stop or resume

Status: fixed

An outside test of [the table of stops](../../stop-tables.md) found it. It took one cut link. 0.8.0 lost every such stop.

**Cause.** An unpaired row does not tell fields or sets apart, though a latch may have a flag for each zone.

**Fix.** A late stop that can trip no gateway any more has its turn if the row that stands has other fields. One that trips has it at the gateway's request. Another set's resume does not void it. The first fix missed fixed sets, whose unpaired resumes were logged with no set.

**Cost.** A further turn for such a stop, and one more change in the log for each member that a fixed set's resume reaches.

**Tests.** `a_late_stop_has_its_turn_beside_another_zones_stop_or_resume` and `a_fixed_sets_resume_voids_only_its_own_late_stop`, in `turns/stopped_sets.rs`.

That left [latch-8](latch-8.md) and [latch-9](latch-9.md).
