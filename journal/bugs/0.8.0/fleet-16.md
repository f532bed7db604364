# fleet-16: adding a zone fails and advises `found`, if a new node answers `apply` first

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer.
- **Takes:** The manual's steps for a new zone. The old nodes answer later than a new one. The script pauses them for 0.4 s.
- **Seen:** `apply` waits for its whole time-out. It then says that "the nodes have not agreed on a layout yet", and points to `found`, on a cluster that serves.
- **Cause (read, and the control agrees):** As in fleet-15. `apply` takes the new node's own file for the running layout, and the old nodes refuse that.
- **Same mistake elsewhere:** `layout`, `backup` and `key revoke` use `fetch_running` too.
- **Likely fix:** As for fleet-15.
- **Runs:** 4 of 4. The control passed 4 of 4.

Test: `testing/bugs/run.py fleet-16` is expected to fail.
