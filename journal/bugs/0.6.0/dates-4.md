# dates-4: a declared resume with an ordinary handler undoes a later stop

Status: open

Found by an outside test of the fixes for stops (a model). `check` says that a later stop supersedes it, but its old timer runs after one. 0.6.0 does the same.

Cause: dispatch compares dates only for turns of the latch.

No fix has been tried. It has no test yet.
