# admitted-25: a permit is `superseded` though nothing was revoked

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer
- **Takes:** A permit that waits while `apply` adds a kind to its rule's `revoked_by`.
- **Seen:** "a safety message or the closing of a rule went ahead of it". Neither did. The miss itself is true and safe.
- **Cause:** `date_starts` (`crates/rules/src/engine/book.rs:230`) dates the edit as a revocation.
- **Same mistake elsewhere:** Permits after a restore.
- **Likely fix:** Mark that date as a start, and give `PastUnknown`.
- **Runs:** 3 of 3. Control 0 of 1.

Test: `testing/bugs/run.py admitted-25` is expected to fail.
