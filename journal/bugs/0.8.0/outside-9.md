# outside-9: after its host loses power, the example's reader is locked out for two hours, and says nothing

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang.
- **Takes:** The reader reaches PostgreSQL over TCP, and its host dies or is cut off. Another reader is started.
- **Seen:** The new reader stored nothing for the minute that was watched, and printed nothing. PostgreSQL shows it waiting for the advisory lock. The dead session keeps that until the server's first keep-alive probe, which is due after 7,200 s. The example's own scripts use a local socket, so they cannot show this.
- **Cause (confirmed by `pg_stat_activity`):** `crates/terminal/src/bin/terminal-client/reader.rs:16` takes `pg_advisory_lock` with no timeout, and sets no keep-alive for its session.
- **Same mistake elsewhere:** The feed's connection has no timeout either (by reading).
- **Likely fix:** Take no lock. Update the cursor only if it is still the one that was read, and end if it is not.
- **Runs:** 3 of 3. The control passed 3 of 3.

Test: `testing/bugs/run.py outside-9` is expected to fail.
