# latch-4: a late stop had no turn beside another zone's stop or resume

Status: fixed

An outside test of [the table of stops](../../stop-tables.md) found it. It took one cut link. 0.8.0 lost every such stop.

**Cause.** An unpaired row does not tell fields or sets apart, though a latch may have a flag for each zone.

**Fix.** A late stop that can trip no gateway any more has its turn if the row that stands has other fields. One that trips has it at the gateway's request. Another set's resume does not void it.

**Cost.** A further turn for such a stop.

**Test.** `a_late_stop_has_its_turn_beside_another_zones_stop_or_resume`, in `turns/stopped_sets.rs`.

**Left.** [The resume of a fixed set](../../fixed-sets-resumes.md) is not covered yet.
