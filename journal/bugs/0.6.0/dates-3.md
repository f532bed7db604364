# dates-3: a heartbeat ends a declared ordinary stop that waits at its target

Status: open

Found by an outside test of the fixes for stops (a model). The stop waits behind a long turn, and its sender's next safety message has it reported as superseded. It is the rest of [history-1](history-1.md).

Cause: `make_way` in `leader/admission/stops.rs` does not ask whether a message is a declared stop.

No fix has been tried. It has no test yet.
