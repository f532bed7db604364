# user-7: after a power cut of three seconds, sends are `deadline_too_short`, and `explain` says that they were two days late

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer
- **Takes:** A power cut or a restore, while actors send to actors of other shards.
- **Seen:** "refused: it arrived 1day 23h 59m 59s after its deadline, which had to be 2days 9h 15m 58s". The deadline was 500 ms, and fine. The actor gets `DeadlineTooShort`, with a `shortest` above the limit of 24 h.
- **Cause:** `crates/proto/src/leader/admission/claims.rs:253` takes the width of the message's age for a round trip. After lost time that width is two days, so the test for `Delayed` fails (read).
- **Same mistake elsewhere:** `crates/tidegate/src/observe/explain.rs:168` prints the bound as a fact.
- **Likely fix:** Say `TimeLost` where the width is beyond the horizon.
- **Runs:** 3 of 3 with ten cuts a run, and 2 of 3 with three. A send must be on its way. Twice on the quay. Control 0 of 3.

Test: `testing/bugs/run.py user-7` is expected to fail.
