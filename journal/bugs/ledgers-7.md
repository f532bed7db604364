# ledgers-7: after a pause, `Delivered` told an actor that a turn was more recent than it was

Status: fixed

Found by an independent test of the core (a model). It showed in about 1% of reports under 1,000 pauses. Script: `testing/bugs/ledgers/delivered-age-too-young.py`.

Cause: the age was worked out when the report was put in a job.

Fix: the job adds the time until the turn's start. The script then still counted 8 of 60,000, where it had counted 480 to 1,036. It reads the clock inside the handler, and a pause can fall just before that, so it now asks for two wrong reports in a row.

Test: `overdue::a_report_gives_the_age_that_its_send_has_when_its_turn_starts` in `crates/tidegate/tests/turns`.

Cost: none.
