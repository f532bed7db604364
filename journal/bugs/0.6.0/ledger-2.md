# ledger-2: after a restore, a held machine moves through an actor that it spawns

Status: fixed

Found by an outside check of records under restores (a model), in 5 of 5 runs. A held crane spawned an actor for a job, and that one's command reached the crane's gateway.

Cause: a hold went only by a command's sender.

Fix: it also goes by the endpoint. One that has an owner is held with that owner. On any other, a spawned actor, or one that takes no stop, is refused while a listed actor of its shard is held. A restored planning shard holds the endpoints that it shares with equipment, until a release.

Passing the hold on to each child was not built, since the parent's resume would not end it. Nor was refusing all that a held actor sends, which would also silence its reports. So a shard that has lost nothing holds nothing, even if a held actor asks it for a command.

Test: `holds::an_actor_that_a_held_machine_spawns_commands_nothing_until_that_is_resumed` and the one after it, in `crates/tidegate/tests/turns`.

Runs: on real processes the outside script, its control and `--restart` passed, once each.

Cost: a planner that shares an endpoint with equipment needs `tidegate release machines` after a restore.
