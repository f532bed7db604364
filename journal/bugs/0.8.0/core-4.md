# core-4: one large turn, or one contained crash, ends runs until the leader changes

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time
- **Takes:** One message in a burst whose turn fills its actor with 100 kB, which a later one empties. Or one message that overflows its stack. No other fault.
- **Seen:** Seconds later, with the shard idle in between, every message to any of its actors costs the leader 2.2 times as much (the large turn) or 3.8 times (the overflow). On quiet cores a shard that carried 800,000 control messages a second then refused 16% to 87% after the large turn, and 45% to 56% after the overflow. Both estimates are a leader's own, so a hand-over should mend it (read).
- **Cause:** Read.
  - A run notes what an actor's state took of the log (crates/proto/src/leader/execute/runs.rs:209). Over 40 KiB, the next draft has room for no actor (line 239). Only a run can lower the estimate, and none starts.
  - After any crash, `crashes.is_empty()` is false (execute/batch.rs:415), so no turn is plain or in a run. Records are dropped only when the next crash is noted (execute/crashes.rs, `note`), so the table never empties.
- **Same mistake elsewhere:** None seen.
- **Likely fix:** Always seat one actor. Test the crash table for that source alone, and expire its records on a tick.
- **Runs:** 2 of 2 for each cause (8 of 8 clusters). Control: 0 of 1 (2 clusters). `overflow` as an argument shows the second cause.

Test: `testing/bugs/run.py core-4` is expected to fail.
