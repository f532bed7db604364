# endings-3: in Rust, a panic after the drop took no leave back

Status: fixed

Found by an outside test of [gateways' endings](../../gateway-endings.md) (a model). A driver thread panicked 20 ms after the reader had dropped the attachment, and the process exited with 0. The successor drove in 3 of 3 runs.

Cause: the panic hook only counted, and the count was read only at a drop, a `disconnect` or an `attach`.

Fix: the hook starts a thread that fails every gateway of the process at once. It cannot do so itself, since the panicking thread may hold a client's lock. The exit reads the count too, and waits for the retraction.

Test: `a_panic_takes_a_gateways_leave_back` in `crates/tidegate/tests/commands/crashing.rs`. A process that runs on after the panic is not tested.

Runs: in the outside script none of 3 successors drives, nor in its control.

Cost: an unrelated panic long after a leave costs a resume, if the endpoint is vacant then.
