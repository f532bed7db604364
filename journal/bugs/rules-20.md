# rules-20: a new `@sender` rule ended a waiting accepted message, with a false reason

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** The message was missed for want of "a key that can be read".

**Cause.** A client's name was logged at admission, and only if a rule wanted it then.

**Fix.** A shard logs the name with each client's first message.

**Test.** `crates/tidegate/tests/api/rule_edits.rs`: `a_new_rule_knows_the_sender_of_a_message_that_was_already_waiting`.

**Cost.** One look-up for each message from a client, and one row for each client in each shard that it sends to.
