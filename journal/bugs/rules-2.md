# rules-2: a cancelled timer ran, if its kind was a member of an `atomic` rule

Status: fixed

Found by an independent test of the rules (a model). The same cause had an alarm from another shard run alone (rules-8), and an alarm not wait for its partner (rules-15). Scripts: `testing/bugs/rules/cancelled-timer-runs.py`, `testing/bugs/rules/alarm-skips-atomic.py`, `testing/bugs/rules/gathered-alarm-does-not-wait.py`.

Cause: only a message can be in a group, so the timer or alarm was sent as an ordinary message. That could not be cancelled, could be refused, had one try's deadline, and lost its sender.

Fix: it now waits for its partners as itself. Once the keeper has formed a group, a message stands in for it, with its true sender, and the timer or alarm is settled with that message's turn. A cancel calls the stand-in off, and a group that fails is tried again. Each try now also gets its 250 ms for a keeper's answer: before, a timer under any shared rule was missed once its retries had taken that long. The first version left stand-ins out of the clients' quotas, which the simulator's invariants showed.

Test: `gathered.rs` and `timing::a_timer_whose_turn_failed_gets_a_pass_for_each_try` in `crates/tidegate/tests/turns`.

Cost: two tables.
