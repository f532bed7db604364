# signs-8: `status` passed while every shard had two members in one rack

Status: fixed

Found by a stress test of 0.7.0 on nine real nodes (a model). For 2.7 s after a rack's return `status` exited with 0. Losing the next rack then halted 7 of 9 shards.

Cause: shards move back 2 s after their nodes return, and a shared failure domain was only a note.

Fix: it is a shard's trouble while the nodes on which the shard belongs are apart, and none of them is drained or retired. To fail for every shared domain would have made a site with two racks, or a drained rack, unhealthy for good.

Test: `status_fails_after_a_racks_return_until_its_shards_have_moved_back`.

Cost: none.
