# cores-4: a stop to over 256 actors ended its actor's ordinary sends to anyone

Status: fixed

Found by an independent test of the core (a model), with no fault. The sender was told `Superseded` of a target to which it had sent nothing else. Script: `testing/bugs/cores/wide-stop-drops-unrelated-sends.py`.

Cause: an actor remembers 256 targets of its safety turns, and one that it has forgotten stands for all.

Fix: while an ordinary turn is open, a leader that would pass that bound logs that the actor keeps 131,072. It takes that back when no turn is open. Simply raising the bound was ruled out: old logs replay through it, and would number their outboxes differently.

Test: `wide_stops::a_stop_to_hundreds_ends_no_send_to_anyone_else` in `crates/tidegate/tests/turns`.

Cost: one more kind of change in the log, and one more table. Each send of the open turn searches the whole list, which at first was too long ([doors-3](doors-3.md)).
