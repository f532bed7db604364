# halts-2: a Rust gateway on tokio panicked, and left in good order

Status: fixed

Found by an outside test of the fixes to stops and gateways (a model), in 10 of 10 gateways. The successor got no stop, and was handed a move.

Cause: the drop asked only whether its own thread was panicking. The main thread's panic dropped the runtime, whose workers dropped the `Attachment`.

Fix: a panic hook records a panic on any thread, and a failed exit [takes a leave back](../../gateway-endings.md). That also covers an error from `main`, which had left too.

Tests, in `crates/tidegate/tests/commands/crashing.rs`: `a_panic_on_another_thread_than_the_attachments_costs_a_resume` and `a_failed_exit_takes_a_gateways_leave_back`. Both fail with the hooks taken out.

Runs: the outside script and its control pass.

Cost: any panic since the attach, even a caught one, costs a resume when the gateway ends.
