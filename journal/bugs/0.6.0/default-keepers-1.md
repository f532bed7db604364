# default-keepers-1: a type's first handler under a shared rule gets the release refused

Status: open

Found by an outside test of upgrades and upkeep (a model). It was found by reading, beside [upkeep-3](upkeep-3.md).

**How it shows.** A shared rule has no `kept_by`. A release gives a type in its scope a first handler for one of its kinds, or takes the last away. `check` and the start refuse it, and no file changes. The upgrade goes through once the `kept_by` that they ask for is applied. By reading, a node with an empty directory has no record to compare, so it starts and reports `rules_differ`.

**Cause.** The default keepers are the actors that take one of the rule's kinds.

**Why it is open.** Keepers that go by the file alone would move the keys of every cluster of 0.6.0 that can meet this, closed interlocks among them, and nothing moves keys between shards. That would turn a rare refusal into a sure one. A fix must record the keepers in the agreed layout, which was not tried.

**Test.** `a_first_handler_under_a_shared_rule_moves_no_keys` in `crates/tidegate/tests/api/handlers.rs` is expected to fail.

Cost: none.
