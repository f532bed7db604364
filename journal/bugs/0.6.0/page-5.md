# page-5: a drill's report was green, with "100% braked", while most gateways were dead

Status: fixed

Found by an outside test of the pages in a browser (a model).

**How it showed.** With the gateways of two nodes killed, the report said "All 74 stops were on time", though 34 stops each missed 6 of 8 machines.

**Cause.** `braked` measures the runtime, so it leaves out struck gateways. The verdict, its colour and the table of faults took it for what the machines did.

**Fix.** They go by `wholly_braked`, which leaves out none. That also counts a stop which reached all of its left-out gateways in time; it was said not to have braked.

**Tests.** `a_stop_that_missed_some_machines_is_not_called_braked` in `testing/drill/tests/reports.rs` failed without the fix. `crates/cli/tests/pages/drills.test.mjs` has the case in a browser.

Cost: one more key in the JSON.
