# upkeep-7: one node with a new program ran turns alone, if a handler had changed sides

Status: fixed

Found by an outside test of upgrades and upkeep (a model).

**How it showed.** A release took `halt` by `handles` where the old one had `handles_safety`, or the reverse. The shard's home had it alone, led, and refused the clients' `halt` as `no_handler`.

**Cause.** A program's digest listed each handler without its part, so both were one program. It lacked which listed types are spawnable too.

**Fix.** The digest has both. A stored timer still runs in whichever handler the adopted program has for its kind: that is what the release asks for, and a refusal would leave no way to change a periodic timer's side.

**Test.** `one_node_only_follows_if_its_handler_has_changed_sides_or_its_type_can_be_spawned` in `crates/tidegate/tests/api/handlers.rs` failed without the fix.

Cost: every program has a new digest. So each shard adopts it once more at the upgrade from 0.6.0, and each node tries it on its stored states at that start.
