# oracle-2: after an edit of a pairing, an operator cannot end a revoked key's stop

Status: open

The [oracle of stops](../../oracle-of-stops.md) found it, with seeds 2577 and 2620 of `RULES=123`. It was shown only in the simulator. A button's stop was paired by `@sender`, its key was revoked, and `apply` then changed the pairing. An operator's resume ended the stop's row, but `stops` went on listing the closed interlock as a former rule. That rule goes on blocking its messages.

**Cause.** Not traced. An operator stands in for a revoked key at the stop's row, and that seems to open only the rules of the present file.

**Same mistake elsewhere.** In seed 1656 the former rule was paired by a field, and the machine had left the only set that the button's key names. Once an operator had ended the row, that key's resume was `Forbidden`. The former rule's line does not say which value would open it.

**Test.** `an_operator_ends_a_revoked_keys_stop_under_a_former_rule`, in `turns/oracle/stories.rs`, is expected to fail.
