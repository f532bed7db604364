# known-24: two kinds of handler can still end or hang a node

Status: open

Found by an outside reading of the manual and the journal (a model). The memory guard does not see shared mappings, so a handler that fills one is not halted. A node that could get no standby thread runs stops on its own thread, and is lost if one hangs. Others then take over. [Host quirks](../../host-quirks.md) has the reasons.

No fix was tried. There is no test.
