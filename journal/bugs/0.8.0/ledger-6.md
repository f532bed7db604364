# ledger-6: `subscribe --latest --no-follow` still never ends beside a busy topic

Status: fixed

An outside test (a model) found it in 0.8.0. 2,000 actors published every 2 s, and the reader needed 2 ms a record. `subscribe --latest --no-follow` had given 8,001 records after 20 s, and still ran.

**Cause.** A record from after the call may replace an actor's latest, so the reader kept all of those, also for actors that it had had.

**Fix.** It leaves such a record out if it has had one of that actor and topic.

**Cost.** It keeps the names of the actors and topics that it has given.

**Test.** `testing/bugs/run.py ledger-6`.
