# rests-6: in the model check, a shard does not recover after two restores among changes of seats

Status: open

Found by a run of the model check's `deep` suite (a model), in its line with `--restores 3`. It reported "recovery does not finish" after 126 steps. It has not been shown in the simulator or on real processes.

The walk restores a backup twice, the second time on all nodes but one, and seats change hands in between. At the end the model gives up one node's history again and again, as an operator would with `go-on-without`, and the shard's members still do not all settle under one leader.

Cause: not known. It may be in the protocol, or in how the model plays the operator. No fix was tried, for lack of time.

Test, expected to fail: `testing/bugs/run.py rests-6` runs that line, and CI does not. The violation was seen before the changes for [chores-1](chores-1.md) and [chores-2](chores-2.md) were committed. The line has not been run since, and neither has the script. A change of the protocol changes what each walk does, so a pass would not prove a fix.
