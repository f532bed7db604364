# dock-6: `apply --full-stop` moves and retires machines that are not parked

Status: fixed

An outside test (a model) noted it in 3bb0684c, and kept no script. The manual says that a machine that runs is never moved or retired. The restart's hold keeps such a machine still until `release restart`.

Cause: `plan_full_stop` made none of the checks of a plain `apply`. Those take the movers from the version's growth, which a full stop ends.

Fix: `Cluster::movers_from` gives them for both. A full stop refuses until they are parked, and pins them before its vote.

Cost: such a full stop needs a leader in the movers' shards. So before the restart, a second one can touch only the first one's movers ([bollard-2](bollard-2.md)).

Test: `a_full_stop_moves_and_retires_only_parked_machines` in `crates/tidegate/tests/commands`. The cases `added` and `replaced` of `edited-in-the-upgrade.py` now park their movers, so they no longer show that the set's stop alone holds those.
