# hands-3: while a zone that is being added is down, a running shared endpoint loses every held or slow command

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang. The outcomes are true.
- **Takes:** `apply` adds a zone whose actors may send to a running endpoint (`from = ["rig"]`). That zone goes down between the addition's two versions.
- **Seen:** Until the zone is back, a command with a release time of 200 ms, or from a turn of 150 ms, is `Missed(Expired)`. A safety command of such a turn becomes `GoSafe` (by hand). Fresh commands pass. No actor of the new zone has ever lived.
- **Cause (read):** `senders` (crates/proto/src/client/endpoints.rs) leaves out a shard that is being built, so the gateway does not attach there. `in_doubt`, `confirmed_until` and `ask_what_stands` (client/commands.rs) still wait for its confirmation, which only a shard that has welcomed the gateway can give.
- **Same mistake elsewhere:** By reading, the same for the length of every such addition, with no fault.
- **Likely fix:** Use `senders` in those three.
- **Runs:** 3 of 3. Control: 0 of 2.

Test: `testing/bugs/run.py hands-3` is expected to fail.
