# copies-3: `go-on-without` times out if the node with the wrong history has been stopped

Status: open

Found by an independent test of the fixes to restores (a model), once on this code and once on an earlier build. The shard stays down, and nothing is lost. `status` names the stopped node, and the command takes it.

Cause, as read from the code: only the named node's own replica gives way. The others keep its claim as a rival's.

No fix has been tried: it was found too late to change the protocol and check that with the model.

Test, expected to fail: `testing/bugs/copies/go-on-without-a-stopped-wrong-disk.py`.
