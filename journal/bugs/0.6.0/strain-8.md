# strain-8: a shortage of processors refuses an actor's replies to another actor

Status: open

Found by an outside test under stress (a model), on real processes. Over 720 of 800 replies to an actor were refused as `overloaded`, and none of 800 to a client. The manual says that replies never are.

Cause, by reading: the exception goes by the sort of the target, and not by whether the message is a reply. No fix was tried.

Test, expected to fail: `open::admission::a_node_that_is_short_of_time_refuses_no_reply_to_an_actor` in `crates/sim/tests/contract`. 324 are refused.
