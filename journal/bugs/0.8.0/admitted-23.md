# admitted-23: the stock command issued a stop button's key that could move a stopped crane

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. A program's type `crane` had a further safety message, `creep`. The stock `tidegate` issued a safety key with no `--kind`, and that key had `creep` handed to a stopped crane's gateway. With the stock cluster such a key could also send `bring`.

Cause: the default grant was "all but resumes", guarded by a count of the safety handlers in the issuing binary. That binary need not be the nodes', and a later release of the program can add a message.

Fix: the default is the list of kinds that the rules call stops. With none, the command asks for `--kind`. The count of handlers is deleted. [The decision](../../default-grants.md) has the options.

Cost: a key that was issued with no `--kind` and also sent ordinary messages must now name them. Keys that were issued before keep their grants.

Test: `a_key_that_names_no_kind_cannot_undo_a_stop_and_a_button_cannot_move_a_machine` in `crates/tidegate/tests/commands/guarding.rs`.
