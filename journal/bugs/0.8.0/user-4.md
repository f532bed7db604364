# user-4: an operator's key that was issued by the manual could not send the runbook's stop

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. `key issue operator --operator` wrote a key with the priority `normal` and no target. `status` and `apply` worked with it, and the first emergency stop was `forbidden`.

Cause: `--operator` set one flag, and left the other defaults alone.

Fix: it gives what `init` gives, and each option that is named narrows that. The same mistake was in `key issue b --target quay --kind stop`, whose key could never send its one kind. That is now refused, and the refusal names `--priority safety`.

Test: `a_new_key_can_send_the_stop_that_it_is_meant_for` in `crates/tidegate/tests/commands/guarding.rs`.
