# streams-2: a handler's errors make other accepted messages miss

Status: open

Found by an outside test of the message path (a model), on real processes. An overloaded actor with a tiny state began to return `Err` for one message in ten, and 196 to 250 other accepted messages expired. It is what the fix of [rules-7](../rules-7.md) left.

Cause, by reading: an error undoes its actor's earlier turns in the batch, which then run one to a job. The plan leaves 1.25 ms for that in all, and learns the slower pace only for later arrivals. No fix was tried.

Test, expected to fail: `open::admission::a_handler_s_errors_make_no_other_accepted_message_miss` in `crates/sim/tests/contract`. Hundreds expire, and none without the errors.

Its first form sent all 8,000 messages at one instant. In 4 of 20 seeds the simulator then stopped the leader for spinning, which is 200 steps with no sleep. With that limit raised, each run ended. Whether those steps did work was not traced.
