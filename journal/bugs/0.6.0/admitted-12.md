# admitted-12: a zone that is ordered to start ignores a closed interlock

Status: open

Found by an outside test of admitted bugs (a model). A second `enter` was delivered, in 4 of 4 runs.

Cause: a rule that has left the file is known only to nodes that the zone cannot reach.

Why it is open: the zone has the files and packets of the first zone of a new port, so it cannot know which messages to hold. Holding all would make the order useless. Its machines start stopped or held.

Test, expected to fail: `rule_edits::a_new_zone_that_is_ordered_to_start_alone_obeys_it_at_once` in `crates/tidegate/tests/api`.

Cost: none.
