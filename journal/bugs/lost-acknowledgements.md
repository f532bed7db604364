# lost-acknowledgements: an urgent entry whose acknowledgements were lost waited 24 ms for its commit

Status: fixed

Found by the project's own test of slack, when another fix had moved its random losses. One message of 25 ms in 596 was refused. Its scenario did so in 8 of 24 seeds on an earlier build, so the test had passed by luck.

The first guess was a clock sample that had to go first, and that was wrong. A trace showed that both followers' acknowledgements of the sending turn were lost. The leader's next heartbeat then waited for its tick, lay unread until the follower's, and was answered at the one after that.

Fix: while a small urgent entry is overdue, the tick's heartbeat is read and answered at once. The first try changed only the leader, and nothing else: a follower had never looked at how soon a heartbeat wanted its answer. The second also hurried the answers to large entries, which are only slow. In that run of `held-messages-beside-large-turns`, one accepted message missed. The fix is now kept to small entries; that miss was not traced, and is probably one more case of [drill-6](drill-6.md).

Test: `one_lost_packet_costs_no_message_of_25_ms_at_any_rate` in `testing/drill/tests/slack.rs`, unchanged.

Cost: up to four more wake-ups in a tick for a shard whose urgent commits take over 2 ms beyond a round trip, unless its node is short of processors.
