# record-2: after a first start a node was never ready, and said that two replicas had no data

Status: fixed

Found by an independent check of a record of requests (a model). It took 2 ms of delay, and one start in five. See `testing/bugs/record/first_start_never_ready.py`.

Cause: answers from before the election were weighed after it.

Fix: an answer counts only in the term in which it was asked for. A replica that hears its leader, or a healthy follower, waits for nothing.

Test: `answers_from_before_it_leave_the_winner_waiting_for_nothing` in `testing/model/tests/elections.rs`. A first try, 20 simulated starts with 2 ms of delay, passed without the fix too.

Cost: none.
