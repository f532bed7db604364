# known-28: a rule on the time of sending trusts the client

Status: partly fixed

Found by an outside reading of the manual and the journal (a model). A client states when it sent each message, so one that lies can pass a rule that goes by that time. No correct client does. The other [limits of security](../../../docs/security.md#limits) break no promise.

Cause: the leader took the stated time as it came. `Terms::backdate` was enough to skip a `not_before`. A frame that was made by hand could also claim a time in the future, and so outlast a `deadline` or a `sent_within`, or pass for a resume from after a later stop.

Fix: the leader knows one thing, that the message had been sent when it arrived. So it is no younger than that, and a `not_before` counts from then. A client can still call a message new that it has held back, but that is no lie: it could as well have sent a new one.

To believe an age of up to one healthy journey was weighed too. The client sets the deadline and the round trip from which that is reckoned, and a wait of 40 ms would fit inside it.

A rule that comes while a message waits goes by the stated time, since no arrival is logged.

Tests: `stated_times` in `crates/tidegate/tests/turns`, of which one case was an expected failure before the fix, and `screen::tests::a_message_is_no_younger_than_its_arrival`. `testing/bugs/stops/planned-times.py` runs in CI.

Cost: under `not_before`, an honest client's message waits longer by its journey, or by an outage that held it up.
