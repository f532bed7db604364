# rules-9: an edit opened a closed interlock, and broke a new `atomic` rule

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** A shared interlock was removed while closed, and a later file gathered the same kind. 5 of 12 closed keys were hoisted, and 4 of 12 others were hoisted alone.

**Cause.** `check` forbids a group's member to be under another shared rule, but nothing compared the file with a rule that outlives its own. The claim then joined a group, which takes no pass, or got a plain pass for both.

**Fix.** A message that is a member of a gathered group and matches any other shared rule is held, with that rule's name. `status` already says how to end it.

**Test.** `crates/tidegate/tests/api/rule_edits.rs`: `a_gathered_group_waits_for_an_interlock_that_outlives_its_file`.

**Cost.** Until the old interlock is open for all keys or forgotten, members with open keys miss too. So do those in the moment that the shards take to agree that it is over.
