# record-5: a leader that is cut off for a moment reports that turns were lost

Status: fixed

An outside test (a model) found it in 0.8.0. A leader lost its links to both followers for 200 ms, and still heard a gateway. It raised `interlock_in_doubt` and `machine_held`, though nothing was lost, in 3 of 3 runs.

**Cause.** The gateway had the next leader's command. The old one took that for a witness of a restore, and its alerts came from an entry that could never commit.

**Fix.** A leader believes such a gateway once it has committed a further entry.

**Cost.** After a true loss, the machines are stopped one commit later.

**Test.** `testing/bugs/run.py record-5`.
