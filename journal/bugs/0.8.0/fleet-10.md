# fleet-10: a new machine with no trip drove without a resume, if its endpoint came in a second `apply`

Status: fixed

An outside test found it, in 4 of 4 runs.

**Cause.** `stop_machine` held a new or unparked machine only if its shard had an endpoint at that moment.

**Fix.** It holds the machine in any case, as a restore does. Operators are still shown the hold only once the shard has an endpoint.

**Cost.** None.

**Test.** `a_new_machine_waits_for_a_resume_though_its_endpoint_comes_later`, in `turns/growing/parking.rs`.
