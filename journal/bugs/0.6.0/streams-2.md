# streams-2: a handler's errors make other accepted messages miss

Status: fixed

Found by an outside test of the message path (a model), on real processes. An overloaded actor with a tiny state began to return `Err` for one message in ten, and 196 to 250 other accepted messages expired. It is what the fix of [rules-7](../rules-7.md) left.

Cause, by reading: an error undoes its actor's earlier turns in the batch, which then run one to a job. The plan leaves 1.25 ms for that in all, and learns the slower pace only for later arrivals.

Fix: for 10 s after a handler of messages has failed, a job saves the state before each of its turns. A further failure goes back to that, and the batch goes on. Such a failure saw its actor's earlier turns, so it is logged in their entry or not at all. This is done only where the save should take under a sixteenth of a turn: about 500 bytes for a budget of 20 µs.

To end the batch at each failure was rejected: the failing turn would run twice, and each failure would cost two more jobs.

Runs: the case that found it had 486 errors and no other miss, in one run.

Cost: those saves, and a load for each failure.

Tests: the others in that file, and `floods::a_handler_s_errors_make_no_other_accepted_message_miss` in `crates/sim/tests/contract`. Without the fix hundreds expire.

Its first form sent all 8,000 messages at one instant. In 4 of 20 seeds the simulator then stopped the leader for spinning, which is 200 steps with no sleep. With that limit raised, each run ended. Whether those steps did work was not traced.

## The rest

Three cases were left, and in each a failure still had its actor's turns run again one to a job. That saves the state for each turn too, so a savepoint is never dearer.

| Case | Fix |
|---|---|
| A state of over about 500 bytes | Up to 4 KiB it is always saved before a failing handler's turn. A larger one is for its actor's next 64 turns after each failure. Admission books those saves. |
| Turns that send. 408 messages had expired. | A failure must be logged in one entry with the turns that it saw, and the job counted only payloads towards that entry. It now counts each turn and effect, and leaves the rest to the next batch. |
| Timers and reports that fail | They have savepoints too. One that fails after others is undone alone, and tried again behind them. |

A handler's first failure in 10 s still runs its actor's earlier turns in that batch again.

Tests: `errors_of_a_handler_that_sends_make_no_other_accepted_message_miss`, which was expected to fail, `nor_do_errors_beside_a_large_state` and `timers_that_fail_make_few_other_turns_run_again`.
