# edits-3: a message under a paired safety interlock could not go ahead of a wide group

Status: fixed

Found by a reading of the code (a model), and shown in the simulator: it was not delivered within its 30 ms while the group waited for its verdict. The reading said that stops were held, but only ordinary turns go ahead in this way.

Cause: a turn went ahead only if it fitted 40 KiB together with the most that its rules could log. Since the fix of [limits-1](limits-1.md), one such interlock counts for 80 KiB. Two paired interlocks, or one with a key, were too much before.

Fix: what rules remember is left out of that sum. It is logged with the turn at any size, as for any other turn.

Test: `wide_groups::a_turn_goes_ahead_however_much_its_rules_may_log` in `crates/tidegate/tests/turns`.

Cost: none is known.
