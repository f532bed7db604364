# zones-11: commands exited with 0 when their output could not be written

Status: fixed

**Found by** an independent test of zones and the operator's tools (a model).

**How it showed.** `inspect`, `check`, `explain` and `status` into `/dev/full` exited with 0.

**Cause.** The one macro that prints ignored every error, in order to survive `| head`.

**Fix.** It keeps the first error other than a broken pipe, and the command then fails with it.

**Test.** `crates/tidegate/tests/commands/outlasting.rs`: `a_command_fails_if_its_output_is_lost`.

**Cost.** None.
