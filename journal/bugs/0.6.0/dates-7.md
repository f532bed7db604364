# dates-7: a keyed interlock that is forgotten and put back hides a stop

Status: fixed

Found by an outside test of the fixes for stops (a model). A resume that was pending through both changes ran after the stop.

Cause: `may_undo` in `rules/resumes.rs` finds the same rule as judge then and now, but the rule has lost its dates.

Fix: before a leader forgets an interlock, it dates each stop of a kind that closes it as a stop of the whole actor. That takes no new format. So it does when an edit gives the interlock another `until`, which can drop a date too.

To look for the rule's date when the resume comes would not do: an interlock also drops it when a fresh resume opens it. Nor would the time of the forgetting, since a later stop of another key replaces the actor's date.

Test: `standing_stops::nor_one_whose_interlock_was_forgotten_and_put_back` in `crates/tidegate/tests/turns`. The stories in that file now forget interlocks too.

Runs: its script and the control passed on real nodes, once each.

Cost: a resume that is pending through `forget` is superseded by a later stop of any key.
