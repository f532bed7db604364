# hands-7: while one node lags behind `apply`, a new gateway is told that its endpoint does not exist

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer.
- **Takes:** One node of three missed an `apply`, and hears clients but not the other nodes. The gateway of the added machine has the earlier cluster file, or that node as its seed.
- **Seen:** `watch` exits with 1: "the cluster has no endpoint named motor/3", in 9 of 18 starts. Two nodes serve that endpoint. With the new file it attaches.
- **Cause (not traced):** Connecting returns before the client has the newer layout, and `watch` then looks the name up once (crates/tidegate/src/commands/watch/mod.rs). It is of the family of clients-12 and 13, but no fetch is slow here, so check their fix against it.
- **Same mistake elsewhere:** Probably `tidegate_attach`, Python's `attach`, and `send` to the new machine (not run).
- **Likely fix:** Before calling a name unknown, wait until the client has the agreed version.
- **Runs:** 4 of 4, and 1 of 1 with `seeds`. Control: 0 of 3 (13 starts).

Test: `testing/bugs/run.py hands-7` is expected to fail.
