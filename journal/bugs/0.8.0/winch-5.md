# winch-5: a machine that `apply --full-stop` adds on a new shard drives with no release or resume

Status: fixed

Found before the release of 0.9.0 by an outside test (a model).

It had no stop and no hold, in 8 of 8 runs over five variants, with no fault. For a shard on three retired nodes, a plain `apply` itself advised the full stop.

Cause: the refusal of [dock-2](dock-2.md) looked only at the shards that existed. A new shard's actors count as founders, and a first start has no hold.

Fix: a full stop adds no equipment at all, and no actor with an endpoint of its own. A plain `apply` advises none that would be refused for that.

Only equipment takes safety messages, so no other new actor could be stopped.

Cost: such a change takes two commands.

Test: `actors_that_are_appended_on_a_retired_node_start_without_it` and `a_client_with_seeds_follows_an_addition_at_a_full_stop` in `crates/tidegate/tests/commands` demand the refusal, as does `turns/added-machine-is-stopped.py`. All three had added a machine in this way. The second now adds a planner, so its broadcast is no longer a stop, and the others use a plain `apply`. `testing/bugs/run.py winch-5` takes the refusal as its pass.
