# tapes-2: after a fade, a gateway of two shards was handed a held move 2 s after a delivered stop

Status: fixed

Found by an independent test of the gateways (a model). Script: `testing/bugs/tapes/old-move-after-fade-on-two-shards.py`.

Cause: the fix of [brakes-2](brakes-2.md) has a command that has waited confirmed by its own shard, which knows nothing of another's stops.

Fix: it needs the word of every shard that commands its endpoint.

Test: `shared_gate::a_held_move_waits_for_every_shard_that_may_have_stopped_it` in `crates/tidegate/tests/turns`.

Cost: while one of those shards is out of reach, no command that is over 100 ms old is handed over. While one waits, each of them commits an entry about every 50 ms.
