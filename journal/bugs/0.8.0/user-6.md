# user-6: `apply` advises a full stop for a new carrier, and no node starts afterwards

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang (by wrong advice)
- **Takes:** The dynamic set that sets.md prints, which has no `kept_by`. One more carrier, which falls on a node that had none.
- **Seen:** `apply` marks each change "(needs a restart)". Its help says: "run `check`, copy the files to every node and client, stop them all, and start them again". `check` passes on the operator's computer, which has no node's data. After the full stop every node refuses to start, since owners can never change. The line above the help has the right cure, `kept_by`, which `apply` takes with no stop.
- **Cause:** `crates/tidegate/src/commands/operate/apply.rs:331` gives one help for every obstacle (confirmed).
- **Same mistake elsewhere:** Do the four steps of "Adding machines", which leave out the copy over `cluster.toml`, and then the three commands of changing-rules.md. `apply` then says to stop the terminal in order to "leave out actor carrier/6". The file is only old.
- **Likely fix:** Give each obstacle its own help. Say "start from what `layout` prints" for an old file.
- **Runs:** 3 of 3. Control 0 of 2.

Test: `testing/bugs/run.py user-6` is expected to fail.
