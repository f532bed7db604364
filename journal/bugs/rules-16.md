# rules-16: `check` accepted a circle of `requires` on a type that is only spawned

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** The same file was rejected once one actor of the type was listed.

**Cause.** The search for circles went through listed actors alone.

**Fix.** A type that can be spawned takes part as one more actor.

**Test.** `crates/tidegate/tests/api/rule_keys.rs`: `a_circle_is_refused_on_a_type_that_is_only_spawned`.

**Cost.** None.
