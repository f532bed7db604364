# known-34: a path that breaks or narrows costs messages until that is noticed

Status: partly fixed

Found by an outside reading of the manual and the journal (a model). By the manual, a client takes up to 3 s to go round a leader that it cannot reach. A path that suddenly carries under 1,280 bytes loses large stops for about 2 s.

Fix: a control command that a wired gateway has not answered is repeated within a tick, and that copy now goes through the followers too. Of commands that were sent every 20 ms, 7 were lost and now none is. Test: `queues::a_gateway_that_loses_its_link_to_a_leader_is_reached_through_the_followers_at_once` in `crates/sim/tests/contract`.

Left, with no test: other messages, radios, and links that queue still wait about 100 ms for a ping to fail. So does a link that breaks within a second of a needless detour. The narrow path is as it was.
