# user-2: the alert interlock_in_doubt gave its steps the wrong way round

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. After a restore the alert said to send the `until` for each holder that `inspect` does *not* list. That changes nothing. An operator who followed it released the rule, and a second carrier drove under the same crane.

Cause: the alert's text. The manual was right.

Fix: the alert has the manual's steps. The other alerts' advice was not compared with the manual.

Test: `testing/bugs/run.py user-2`, which does what the alert says.
