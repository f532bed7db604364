# tally-1: a client's message ran twice after a long cut

Status: fixed

Found by an outside test of the core (a model), by reading. Three plain messages with deadlines over 10 s were under way, the second with an hour. The client was cut off for 100 s. The second then ran again, and both turns counted. With 60 s it was refused as `expired`, though it had run.

Cause: a shard remembers a client's stream until its *horizon*, the latest deadline in it. A floor that empties the inbox ends the horizon, since the sender has then heard of everything. But from 0.6.0 on, a plain message is in no inbox until it has run. The third message's floor ended the horizon that the second had just set, and its own deadline made the next.

Fix: a leader with plain messages in a stream logs the horizon again behind such a floor. What a floor does when it is applied stays, since old logs rely on it. A missing horizon beside plain messages now counts as unknown, and so as 24 hours, as it does beside a full inbox.

Admitting the plain messages before every such floor would have worked too. But it would have ended plain messages for any steady client with long deadlines.

Test: `plain::a_plain_message_with_a_far_deadline_is_remembered_through_a_long_cut` in `crates/sim/tests/contract`. Two of its four messages ran twice before.

Cost: one more small change in such an entry.
