# admitted-17: `status` says "healthy" and exits with 0 while no machine can be braked

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer
- **Takes:** A gateway that is killed. With `--fallback`, one that cannot reach its fallback nodes.
- **Seen:** "tidegate is healthy", then "1 of 1 machines CANNOT be braked", and exit 0. With `--fallback` nothing shows at all after 30 s.
- **Cause:** `crates/tidegate/src/observe/overview.rs:203`.
- **Same mistake elsewhere:** The metric `healthy`.
- **Likely fix:** Fail for a gateway that is silent, deaf or hung, unless its machine is parked. Have each gateway say in its calls whether its fallback nodes answer.
- **Runs:** 4 of 4, and 2 of 2 with `--fallback`. Control 0 of 1.

Test: `testing/bugs/run.py admitted-17` is expected to fail.
