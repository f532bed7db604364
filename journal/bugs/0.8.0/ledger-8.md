# ledger-8: `check` passes an `atomic` rule under which a stop can never run, and says that it is delivered

Status: fixed

An outside test (a model) found it. With `stops = ["exit"]`, `check` passed an `atomic` rule of `exit` and `enter`, and said that both are delivered. Both were always `Missed(InvalidGroup)`. `check` also said that a stop alarm goes to an endpoint at control priority.

**Cause.** Only a group's coordinator knew that a group may not mix a stop with anything else.

**Fix.** The compiler finds an `atomic` or `ordered` rule with one member that is always a stop, and one that never is. `check` and `apply` refuse it. A stored layout or a backup with such a rule still opens. An alarm's words give the priority that an endpoint gets.

**Tests.** `forms::a_new_file_may_not_gather_a_stop_…` and `forms::a_stop_alarm_is_said_to_reach_…` in `crates/rules`, and `testing/bugs/run.py ledger-8`.
