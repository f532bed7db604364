# clients-10: a gateway that should wait for the cluster quits at once if its seeds' names are not found yet

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang.
- **Takes:** Seeds that are host names, and a gateway that starts before the name service, or before the nodes' containers.
- **Seen:** `watch` exits with 1 at once: "none of those hosts can be found". With a cluster file that has the same names, it waits and attaches.
- **Cause (read):** `visit` gives an error of its own (crates/tidegate/src/layout/seeds.rs:190), and `when_up` tries again only after `is_silence`.
- **Same mistake elsewhere:** Python's `connect(..., wait=True)`, seen by hand. By reading, `open_when_up` and `tidegate_connect_when_up`.
- **Likely fix:** Let `when_up` take that error for silence, after a pause.
- **Runs:** 3 of 3. Control: 0 of 2.

Test: `testing/bugs/run.py clients-10` is expected to fail.
