# known-28: a rule on the time of sending trusts the client

Status: fixed

Found by an outside reading of the manual and the journal (a model). A client states when it sent each message, so one that lies can pass a rule that goes by that time. No correct client does. The other [limits of security](../../../docs/security.md#limits) break no promise.

Cause: the leader took the stated time as it came. `Terms::backdate` was enough to skip a `not_before`. A frame that was made by hand could also claim a time in the future, and so outlast a `deadline` or a `sent_within`, or pass for a resume from after a later stop.

Fix: the leader knows one thing, that the message had been sent when it arrived. So it is no younger than that, and a `not_before` counts from then. A client can still call a message new that it has held back, but that is no lie: it could as well have sent a new one.

To believe an age of up to one healthy journey was weighed too. The client sets the deadline and the round trip from which that is reckoned, and a wait of 40 ms would fit inside it.

A rule that came while a message waited still went by the stated time, since no arrival was logged. On real processes, a message that claimed to be 30 s old ran as soon as its interlock opened, under a `not_before` of 15 s that had been applied meanwhile. Joining a set with such a rule did the same.

The age that a client's message claims on arrival is now logged with it, and every `not_before` adds it. It is behind a flag in the priority's byte, so old logs read as they did, and a message of an actor or a stop takes no more room. A table of arrivals would have cost a row and its removal for each message. To move `sent.lower` up to the arrival would need no field, but the sender's own release counts from there too.

The first version logged the age of every client's message. That changed the size of ordinary entries, and one fixed seed of the random workloads, 2000100813, then had an accepted message miss ([drill-6](../drill-6.md)). It passed with the ages left out. So an age is logged only if it is over 100 ms, or a rule already sets terms for that kind. Any other message, and one that 0.7.0 left waiting, is taken to have been 100 ms old.

Tests: `stated_times` in `crates/tidegate/tests/turns`, for a rule that stands, one that is added and one that a join brings, and `screen::tests::a_message_is_no_younger_than_its_arrival`. `testing/bugs/stops/planned-times.py` runs in CI.

Cost: under `not_before`, an honest client's message waits longer by its journey, or by an outage that held it up. Under a rule that an edit adds while it waits, it waits up to 100 ms longer.
