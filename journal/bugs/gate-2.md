# gate-2: to the second leader after a power cut, an overdue timer was later than the stop that had followed it

Status: fixed

Found by a reading of the code (a model), and shown in the simulator only. The timer was due, a stop came, and the power failed before its turn counted. After one more takeover it opened the interlock.

Cause: a leader worked out when a timer fell due from the last entry that it inherited. For the second leader that entry is past the clock's jump.

Fix: it also uses the last entries before the latest blackout and the latest stop of all replicas, which are logged already. A timer whose turn does not count between two blackouts is still dated too late, unless a rule has made it wait ([rests-2](rests-2.md)).

Test: `overdue::a_timer_that_was_overdue_before_a_blackout_is_as_old_to_the_second_leader_after_it` in `crates/tidegate/tests/turns`.

Cost: none.
