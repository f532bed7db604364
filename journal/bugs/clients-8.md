# clients-8: after 1,024 unread replies, every `ask` failed for good

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** 5 of 5 questions to other, healthy actors were `Unanswered`, long after those replies had expired.

**Cause.** Answers waited behind the full queue of replies, which they never enter.

**Fix.** While that queue is full, answers are taken past the replies of other actors. Behind a live reply of their own actor they still wait, as send order demands.

**Test.** `crates/tidegate/tests/api/client.rs`: `answers_pass_the_replies_that_nobody_reads`.

**Cost.** While the queue is full and a question is open, each cycle reads the first waiting reply of each actor.
