# separation-changes-form: a named separation that took another form dropped its wait

Status: fixed

Found by an independent test of the operator's tools (a model). It was a lead, with no script.

Cause: a separation or demand that left the file went on only if a rule of the same form replaced it.

Fix: a rule of the same name replaces it too.

Test: `edited_sets::a_separation_that_takes_another_form_finishes_its_wait` in `crates/tidegate/tests/turns`.

Cost: none.
