# closing-1: two late mounts halt a busy shard

Status: open

Found by an outside check of clients' records (a model), and shown on real nodes in 4 of 4 runs. Both followers start on bare mount points, and then again on their intact volumes. The leader runs on, and gets one message meanwhile. With all three up, stops stay unconfirmed until `go-on-without FOLLOWER --accept-loss`.

Cause, by reading: since the fix of [mounts-3](mounts-3.md), `left_out_of_restore` waits even for an entry that never counted. That fix stays, since its bug left a group half done.

No fix was tried, and there is no test.
