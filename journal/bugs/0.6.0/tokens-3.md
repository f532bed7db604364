# tokens-3: what late mounts left under the mount points passes for a backup

Status: open

Found by an outside test of tokens (a model). Two nodes had each once started before their mount, and caught up into the bare mount point. When all three started so, the shard served from those directories, and the real disks later gave way. A confirmed turn was lost in 2 of 2 runs.

Cause: two old directories look like a restore, which needs no order. Machines do start stopped.

Why it is open: there was no time to try a fix. Every restore could wait for an order. Until then, empty a mount point before mounting over it.

Test: none in the project.

Cost: none.
