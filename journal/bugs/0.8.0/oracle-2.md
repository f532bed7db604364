# oracle-2: after an edit of a pairing, an operator cannot end a revoked key's stop

Status: fixed

The [oracle of stops](../../oracle-of-stops.md) found it, with seeds 1656, 2577 and 2620 of `RULES=123`. A button's stop was paired by `@sender`, its key was revoked, and `apply` then changed the pairing. An operator's resume ended the stop's row, but the former interlock stayed closed.

**Cause.** An operator's resume stood in for a holder only through the row, and only in the rules of the present file. Likewise only a row let a key resume a machine that it does not name. And the former rule's line did not say who held it.

**Fix.** An operator's resume opens the places of revoked keys and retired actors in a former interlock. A key may send the `until` of any interlock in which it has a place. `stops` has a line for each place in a former interlock, with its sender and fields.

To open a former rule with whatever resume ends the row would be simpler. But an edit that removes a `key` would then open all lanes with one lane's resume.

**Cost.** None was measured.

**Test.** `an_operator_ends_a_revoked_keys_stop_under_a_former_rule` in `turns/oracle/stories.rs`, and those seeds. The oracle now sends only the resumes that such a line names.
