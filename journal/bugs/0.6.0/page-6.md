# page-6: the report charged an early fault's cost to "no fault"

Status: fixed

Found by an outside test of the pages in a browser (a model).

**How it showed.** Gateways were killed after one second. The fault cost 0, and "no fault" 19 lifts, though none fails without it.

**Cause.** A handful of lifts ran before the fault, too few for any difference to be significant. What was not shown to be the fault's was called no fault's.

**Fix.** Fewer than 30 operations without a failure are nothing to compare with, so a fault that takes time is charged. With more, failures that the usual rate does not explain and that chance could have given go to a row `unknown`.

**Tests.** In `testing/drill/tests/reports.rs`, `an_early_fault_is_charged_with_what_fails_only_after_it` (six seeds) failed without the fix. `failures_that_are_too_few_to_judge_have_an_unknown_cause` covers the new row.

Cost: on a lossy network, a fault in a drill's first moments can be charged with the network's failures, as one at its very start always was.
