# known-13: after a takeover, `Report::held` can overstate

Status: open

Found by an outside reading of the manual and the journal (a model). It counts all of an inherited report's wait, whether a group held it or not. The drills' checker takes that figure as an excuse for lateness. It came with the fix of [swarm-4](../swarm-4.md).

No fix was tried. There is no test.
