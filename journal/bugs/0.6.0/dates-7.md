# dates-7: a keyed interlock that is forgotten and put back hides a stop

Status: open

Found by an outside test of the fixes for stops (a model). A resume that was pending through both changes ran after the stop.

Cause: `may_undo` in `rules/resumes.rs` finds the same rule as judge then and now, but the rule has lost its dates.

No fix has landed. It has no test yet.
