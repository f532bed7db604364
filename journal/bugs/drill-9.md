# drill-9: after a loss of power, an actor's report is late by the outage

Status: open

Found by the project's own simulator. A zone loses power for 5 s, serves again, and is cut off from a message's target. At 27bd9fb the report that was due at 21.1 s came at 27.05 s. The likely cause is that the sender's lower clock does not count the outage.

No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `reports_after_outages` in `crates/tidegate/tests/turns`.
