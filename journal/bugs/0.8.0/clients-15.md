# clients-15: a node that restarts from seeds takes one node's unapplied edit, and the shard halts

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang.
- **Takes:** n1 runs from seeds. n2 restarts with an edit that nobody has applied, and n0 and n1 serve. Then n1 has an ordinary restart.
- **Seen:** n1 has the agreed layout on its disk, and comes back with n2's edit. It refuses n0 for "different cluster files". The shard serves nothing 13 s later, and `status` calls n1 and n2 silent. With the unedited file in place of the seeds, it serves again. In one run by hand, n1 and n2 then called the edit version 2 of the layout. Putting n2's file back and restarting it did not end the outage.
- **Cause (read):** As in clients-7, the first seed to answer gives what it runs. `fetch` prefers that to the node's own version if its number is higher, agreed or not (crates/tidegate/src/commands/joining.rs:68). The manual's edit at a full stop relies on this. But here the agreed version is still being served.
- **Same mistake elsewhere:** clients-7.
- **Likely fix:** Take an edit from a seed only if no seed that answers runs the agreed version.
- **Runs:** 3 of 3. Control: 0 of 3.

Test: `testing/bugs/run.py clients-15` is expected to fail.
