# page-5: a resume that was rightly missed was called a failed stop

Status: fixed

Found by an independent test of the live page and the reports (a model). The page said "Stops have failed".

Cause: nodes count all failed safety messages together, as the manual promises for `stop_failed`.

The first fix only changed the words, to "Stops or resumes have failed". The page still turned red.

Fix: a shard counts a trip's resume that a stop has superseded apart. It stays among the outcomes, and `explain` shows it. But it is no failed stop, and neither the node nor its sender raises `stop_failed` for it. A resume that fails in another way still counts.

Tests: `brakes::a_resume_that_is_rightly_missed_is_no_failed_stop`, and `a_stale_resume_is_among_the_outcomes_but_is_no_failed_stop` in `crates/tidegate/src/observe/totals.rs`.

Cost: none.
