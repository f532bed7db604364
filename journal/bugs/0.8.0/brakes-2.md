# brakes-2: under a `key`, the resume of one set ended the stop of another

Status: fixed

An outside test found it. One lane was stopped in two sets and resumed in one. It drove in 6 of 6 runs.

**Cause.** The interlock has one cell for both sets, and the bar on commands left keyed stops to that cell.

**Fix.** A resume opens no place that a standing row of [the table of stops](../../stop-tables.md) has closed.

**Cost.** None beyond that of [the table of stops](../../stop-tables.md).

**Test.** `one_lane_that_is_stopped_in_two_sets_needs_both_resumes`, in `turns/buttons/rows.rs`.
