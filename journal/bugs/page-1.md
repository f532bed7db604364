# page-1: the live page counted brakes that took 300 ms as within 20 ms

Status: fixed

Found by an independent test of the live page and the reports (a model). Two stops ran together after a pause.

Cause: a command was paired with its actor's last safety message.

Fix: `live/causes.rs` keeps each actor's recent stops, and pairs a command with the slowest that its endpoint has not had. A command after a default stop is not counted as in time, since the button's time is unknown.

Test: `a_late_stop_is_not_hidden_by_a_prompt_one_that_follows`, `the_brake_of_a_default_stop_is_not_called_in_time`.

Cost: a slow stop that sent no command can be charged to another within a second.
