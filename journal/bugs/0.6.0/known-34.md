# known-34: a path that breaks or narrows costs messages until that is noticed

Status: open

Found by an outside reading of the manual and the journal (a model). By the manual, a client takes up to 3 s to go round a leader that it cannot reach. A path that suddenly carries under 1,280 bytes loses large stops for about 2 s.

No fix was tried.

Test, expected to fail: `open::brakes::a_gateway_that_loses_its_link_to_a_leader_is_reached_through_the_followers_at_once` in `crates/sim/tests/contract`. Of commands that are sent every 20 ms, 7 are lost, so this case takes far less than 3 s. The narrow path has no test.
