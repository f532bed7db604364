# tapes-5: a gateway that had never heard one of its shards was never told to go safe

Status: fixed

Found by an independent test of the gateways (a model). It was handed the other shard's moves, and still drove 25 s after a stop. Script: `testing/bugs/tapes/unheard-shard-is-never-told.py`.

Cause: silence was counted only once a shard had welcomed the gateway.

Fix: unanswered requests to attach count too.

Test: `shared_gate::a_gateway_that_never_hears_one_of_its_shards_goes_safe` in `crates/tidegate/tests/turns`.

Cost: none.
