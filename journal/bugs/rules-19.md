# rules-19: an edit opened an interlock that a stop with an unreadable key had closed

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** `drive` was held before an edit after which no safety message triggers the rule, and ran after it.

**Cause.** Messages looked at the cell of unreadable keys only if the file's version of the rule sees safety messages.

**Fix.** A shard's page keeps that mark while the cell binds, and the rule in force takes it from the page. An `until` of a counted interlock notes its time too, so that it lifts the hold for its own key.

**What did not work.** Having every keyed message look at that cell was the first idea. It would have stayed closed for good, since a rule that sees no safety message notes no times of opening.

**Test.** `crates/tidegate/tests/api/rule_keys.rs`: `no_edit_opens_what_a_stop_with_an_unreadable_key_has_closed`.

**Cost.** One more pass over a shard's cells at an edit.
