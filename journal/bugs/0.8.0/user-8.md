# user-8: a rolling upgrade that shipped the rule for its new message split the cluster, and then halted a zone

Status: fixed

Found in 0.8.0 by an outside test (a model), in 4 of 4 runs. Once most nodes had the new rules file they agreed on it, though the rest could not compile it.

**Cause.** Only `apply` asked the nodes whether they could run a version. A node's own proposal was not vetted.

**Fix.** [Only `apply` changes a layout](../../only-apply.md), which also says what that costs. An upgraded node serves under the agreed rules, and raises `files_not_in_force` until its file is applied. The manual now gives the order: upgrade every node, `apply`, and then send the new name.

**Tests.** `testing/bugs/run.py user-8`. It now lets the upgrade go on through that one alert, so it reaches the last node.
