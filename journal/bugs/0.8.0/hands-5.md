# hands-5: after one `tidegate_connect` that runs out of descriptors, the next never returns

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang.
- **Takes:** The process has about 7 free descriptors at its first connect. With fewer, the call fails cleanly and the next works.
- **Seen:** The first call gives `TIDEGATE_FAILED`: "the library panicked: cannot initialize I/O event notification". With descriptors free again, the second hangs (15 s watched).
- **Cause (read in part):** `async-io` panics in `Reactor::get` (reactor.rs:99). Probably its timer thread, which is started only once, dies of the same panic, so no timer fires again. The warm-up in `without_signals` (crates/c/src/client.rs) uses a timer of 1 µs, which has passed before it is polled, and so starts nothing.
- **Same mistake elsewhere:** Rust and Python use the same timers, `Silence` too.
- **Likely fix:** Before the first timer, check that three descriptors can be opened, and fail with an error.
- **Runs:** 3 of 3. Control: 0 of 2.

Test: `testing/bugs/run.py hands-5` is expected to fail.
