# upkeep-3: a release that added one handler split the cluster in its rolling upgrade

Status: fixed

Found by an outside test of upgrades and upkeep (a model).

**How it showed.** A shared `requires` had two types in its scope, and a release gave the second a handler for `revoked_by`. The first new node never served, and all reported `rules_differ`. With the second node every shard halted.

**Cause.** Nodes agree on a digest that has the ids of shared rules. A permit's id hashed its triggers' targets after those with no handler were dropped.

**Fix.** Every id goes by what the file names. So do the keepers of an `atomic` or `ordered` rule, which split the cluster in the same way. Permits that 0.6.0 stored are carried over to the new id, with their sums. [The options](../../ids-and-handlers.md). The default keepers of other rules are [a bug of their own](default-keepers-1.md).

**Tests.** In `crates/tidegate/tests/api/handlers.rs`, `nodes_agree_on_a_file_whichever_handlers_their_programs_have` (five forms, four programs) and `a_shared_permit_outlasts_a_release_that_adds_or_removes_a_handler` failed without the fix. A third tests the carrying over. On real processes: `testing/bugs/turns/release-adds-a-handler.py`.

Cost: an edit that widens a shared permit's scope by actors that take no trigger now drops its permits. A group may be gathered in the shard of a named actor that takes none of its kinds.
