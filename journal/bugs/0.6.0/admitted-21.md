# admitted-21: a stop button's key could send a resume that was declared later

Status: fixed

Found by an outside test of what the manual admitted (a model). The key was issued with the defaults. A later release of the program added the resume `proceed`, and the button's `proceed` undid an operator's stop.

Cause: `key issue` wrote the resumes of that day into the key, and nodes asked only the key.

Fix: a key that may send all kinds but `resume` may send nothing that the rules in force call a resume, to an actor or to a set. That covers the keys that 0.4.0 to 0.6.0 issued. It also covers the `resumes` list of the rules file, which `key issue` had never read.

Test: `a_stop_button_cannot_send_a_resume_that_was_declared_after_its_key` in `crates/tidegate/tests/commands`, on real processes.

Cost: none.
