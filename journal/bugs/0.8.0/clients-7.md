# clients-7: one node's unapplied edit reached new clients, and `key revoke` told only that node

Status: fixed

Found by an outside test, in 3 of 3 runs. A stop from seeds was `unconfirmed` and braked nothing, also after the node's file was put right. `key revoke` failed, and the key went on working at the two nodes that served.

It has the cause of [fleet-15](fleet-15.md), which gives the fix, its cost and its tests.
