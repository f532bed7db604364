# ledgers-7: after a pause, `Delivered` told an actor that a turn was more recent than it was

Status: fixed

Found by an independent test of the core (a model). It showed in about 1% of reports under 1,000 pauses. Script: `testing/bugs/ledgers/delivered-age-too-young.py`.

Cause: the age was worked out when the report was put in a job.

Fix: the job adds the time until the turn's start.

Test: `overdue::a_report_gives_the_age_that_its_send_has_when_its_turn_starts` in `crates/tidegate/tests/turns`.

Cost: none.
