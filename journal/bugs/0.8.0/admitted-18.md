# admitted-18: a rule that every node's file had was not in force, and `status` exited with 0

Status: fixed

Found in 0.8.0 by an outside test (a model), in 4 of 4 runs. An `apply` from other files had removed an interlock, and all nodes had restarted. A move that their files forbid was handed over.

**Cause.** A node raised `rules_ignored` only if its rules file had been rewritten.

**Fix.** A node that is started or reloaded with a synchronizer that is not in force raises `files_not_in_force`, which replaces `rules_ignored`. So after an `apply` of the rules, the hosts need the new file before their next restart, or `status` fails until they have it.

**Tests.** `testing/bugs/run.py admitted-18`. In `commands`, `a_rule_that_is_put_back_in_every_file_is_a_trouble_until_it_is_applied`.
