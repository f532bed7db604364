# known-28: a rule on the time of sending trusts the client

Status: open

Found by an outside reading of the manual and the journal (a model). A client states when it sent each message, so one that lies can pass a rule that goes by that time. No correct client does. The other [limits of security](../../../docs/security.md#limits) break no promise.

No fix was tried. There is no test.
