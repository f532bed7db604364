# upkeep-4: a keeper that has lost an interlock's page admits two

Status: fixed

Found by an outside test of upkeep (a model). The rule was newer than the backup, or had left the file, in 4 of 4 runs each.

Cause: only a rule with a live page could be in doubt. A keeper with no page lent passes without the rule, and told its claimants that the rule was over.

Fix: a restored keeper also doubts rules that it is only starting. And when a claimant names a rule that it has not kept since it went back, it first asks for that claimant's page (`leader/rules/edits/lost_pages.rs`). An interlock that has left the file is taken up in doubt, so it is closed until `release`.

A first try only doubted the pages of briefings, and did not help. By reading, a node gathers those when it starts, so one that has run since the edit has none. They also leave out rules that name single actors.

Test: `restores::an_owner_that_has_lost_an_interlock_that_outlives_its_file_closes_it_until_it_is_released` in `crates/sim/tests/synchronizers`, with empty disks and an older backup, both kinds of scope, and the other zone running or not. It failed with the fix taken out.

Cost: as for [admitted-13](admitted-13.md). Two more messages between shards, and a round trip for such a claim, once in each term.
