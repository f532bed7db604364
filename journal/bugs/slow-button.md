# slow-button: a stop from the command line waited half a second for a zone that it did not touch

Status: fixed

Found by a model that used 0.7.0 as a terminal's engineer would. With an unrelated zone down, `send yard stop --broadcast --priority safety --within 20ms` reached the crane 510 ms after the command began, and reported success.

Cause: before a stop, `send` waited up to half a second for two replicas of every actor that may join the set, and some of those were in the dead zone. The deadline began only after that wait. A stop on standard input, and a new client in Rust, Python or C, waited as long for any dead node.

Fix: `send` waits only for the set's members, which a keeper now tells a new client at once. Other clients give a silent node 50 ms. A stop that the wait has made late is reported so. [first-stop](../first-stop.md) has the options.

Test: `a_new_button_does_not_wait_for_a_zone_that_its_stop_does_not_touch` and `a_stop_that_waited_for_its_nodes_runs_and_is_reported_late` in `crates/tidegate/tests/commands`.
