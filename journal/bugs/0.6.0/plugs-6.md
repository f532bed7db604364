# plugs-6: an older move follows a superseded alarm's "go safe"

Status: open

Found by an outside test of clients (a model). The alarm is listed under `resumes`, and an ordinary turn that sends a move is running.

Cause: `leader/owed/alarms.rs` does not log it as a safety turn, so the ordinary turn is not overtaken.

No fix has landed. It has no test yet.
