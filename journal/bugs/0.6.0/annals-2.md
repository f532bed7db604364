# annals-2: after an accepted loss, a lost opening runs behind its sender's later closing

Status: open

Found by an outside check of clients' records (a model), in 4 of 4 runs. An accepted opening was lost with two disks. Its sender then closed the interlock at another priority. The shard later fetched the opening and ran it, and the machine drove.

Cause: a message names only those predecessors on other streams that its receiver has not answered. But answered ones are sent again if the receiver asks.

It has no test yet.
