# clients-4: a key below safety, issued with no --kind, sent a declared resume

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. The rules called an ordinary message a resume. A planner's key with `--priority control` ended an operator's stop with it, and its next move reached the gateway. The manual said that only an operator's key may do that with no `--kind`.

Cause: `key issue` gave every kind to any key below `safety`.

Fix: such a key gets all but resumes, and nodes judge that by the rules in force. See [the decision](../../default-grants.md). Keys that were issued before keep their grants, since a node cannot tell them from keys with `--any-kind`.

Test: `a_key_that_names_no_kind_cannot_undo_a_stop_and_a_button_cannot_move_a_machine` in `crates/tidegate/tests/commands/guarding.rs`.
