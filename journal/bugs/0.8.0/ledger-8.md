# ledger-8: `check` passes an `atomic` rule under which a stop can never run, and says that it is delivered

Status: open

Found by an outside test (a model) of the rule that no group mixes a stop with anything else. 0.8.0 delivers such a group. The changelog has the step.

The likely fix needs care: an error of `check` also keeps a stored layout, or a backup, of 0.8.0 from opening. So only a new file may be refused.

- **Kind:** a rules file of 0.8.0 loses every such stop after the upgrade, with no warning
- **Takes:** `stops = ["exit"]`, and an `atomic` rule of `exit` to one actor and `enter` to another.
- **Seen:** `check` exits 0: "They are delivered to different actors within 200ms, all or none". Both are then always `Missed(InvalidGroup)`.
- **Cause:** Only the coordinator's tally knows of mixed groups. The rules' checker does not.
- **Same mistake elsewhere:** `ordered`, by reading. `check` also says that a stop alarm goes to an endpoint "at control priority", which is now `safety` (seen).
- **Likely fix:** Refuse the rule if one member's pattern has only stops and another's has none.
- **Runs:** 2 of 2. Control: 0 of 1. 0.8.0: 0 of 1.

Test: `testing/bugs/run.py ledger-8` is expected to fail.
