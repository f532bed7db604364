# recovery-2: a shard that was lost on all three nodes of a zone of three started anew

Status: fixed

An independent test of recovery (a model) found it: a stopped crane lifted after its shard's files were damaged or missing on all three nodes (`testing/bugs/recovery/three-damaged-start-anew.py`).

Each node's register knew that the shard had run, but only the roll call read registers, and it leaves the members out.

Members now say it in their standings. The register has the same weakness, since it lies in `planning/`: so it is made before `identity.toml`, and one that is missing or damaged afterwards counts as naming every shard.

The tests are `a_shard_that_all_three_nodes_have_lost_waits_if_one_register_names_it_or_is_damaged` and `a_register_that_is_lost_does_not_pass_for_a_new_one`. At first a shard that was added at such a start waited too: see procedures-1.
