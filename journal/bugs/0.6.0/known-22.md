# known-22: a node that missed a shared rule's removal and return does not start

Status: open

Found by an outside reading of the manual and the journal (a model). If the rule came back with other keepers, the node's `keepers.txt` refuses the layout that its seeds give it. An empty directory mends that.

No fix was tried. There is no test.
