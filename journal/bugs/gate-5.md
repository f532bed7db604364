# gate-5: `send --ask --braked` succeeded with no word of a brake

Status: fixed

Found by a reading of the code (a model). It printed the answer and exited with 0.

Cause: a question took its own path, before the flag was looked at.

Fix: a question's send is checked like any other. To refuse the two flags together was weighed, but a stop would then not be sent.

Test: `an_answer_does_not_pass_for_a_brake` in `crates/tidegate/tests/commands`.

Cost: none.
