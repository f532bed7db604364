# admitted-18: a rule that every node's file has is not in force, and `status` exits with 0

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer
- **Takes:** An `apply` from other files that removes an interlock, and a full restart.
- **Seen:** A move that the files forbid is handed over. `check` fails, and `status` has a remark. It is the mildest of these, since an operator did remove the rule.
- **Cause:** `crates/node/src/layouts.rs:389` raises `rules_ignored` only for a rewritten file.
- **Same mistake elsewhere:** None seen.
- **Likely fix:** Raise `rules_ignored` whenever a node's file has a synchronizer that is not in force. That is one filter less.
- **Runs:** 4 of 4. Control 0 of 1.

Test: `testing/bugs/run.py admitted-18` is expected to fail.
