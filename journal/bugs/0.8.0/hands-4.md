# hands-4: after a restore, the first answer to a client that kept running is thrown away

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang. The actor is told the truth. Step 1 of the manual is to stop the clients.
- **Takes:** A client or gateway runs through a restore, and has had replies or ordinary commands since the backup.
- **Seen:** Seconds after the release, on a healthy cluster, its first question is handled and never answered. The actor gets `Refused(Restored)`. In one run by hand, two gateways lost their first moves so too, which the script's gateway does not. Later ones pass.
- **Cause (inferred from that reason):** The shard's stream to the client has gone back. It learns so only from the receipt of its first new message, and refuses that one.
- **Likely fix:** After a restore, ask each known client for its stream's end before the first send, or send the refused message again under a new number.
- **Runs:** 6 of 6. Control: 0 of 4.

Test: `testing/bugs/run.py hands-4` is expected to fail.
