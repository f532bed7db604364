# tools-2: a rules file with only a byte order mark switched every rule off

Status: fixed

Found by an independent test of the operator's tools (a model). `check` passed, and a lift ran with no twistlock. Script: `testing/bugs/tools/bom-only-rules-switch-all-off.py`.

Cause: the test for an empty file took the mark for text, and the parser skips it.

Fix: the mark counts as white space there.

Test: `a_rules_file_with_only_a_byte_order_mark_is_empty` in `crates/tidegate/tests/commands`.

Cost: none.
