# latches-7: a planner drives a held machine if another actor of its shard takes a stop

Status: fixed

Found by an outside test of the fixes to holds (a model). It is a case of [ledger-2](ledger-2.md).

Cause: a planning shard held the endpoints that it shares with equipment only if it held no actor. We had wrongly taken a held actor there for the machine.

Fix: it always holds them. Only its listed actors that take a stop go by their own holds instead.

Test: `holds::an_actor_that_takes_no_stop_commands_no_machine_until_it_is_released` in `crates/tidegate/tests/turns`.

Cost: such a shard needs `tidegate release machines` after every restore.
