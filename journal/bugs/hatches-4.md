# hatches-4: after `go-on-without --accept-loss` in a keeper's zone, a member elsewhere got no new stop

Status: fixed

Found by an independent test of the clients and gateways (a model). The keeper had lost the carrier's join. Fifteen seconds later a stop of the set was reported as delivered to all, and the carrier drove. Script: `testing/bugs/hatches/member-is-lost-with-keepers-disks.py`.

Cause: a shard checked its members against the keepers only at its own takeover. A restore restarts every shard, but this order restarts no other.

Fix: each new leader of a keeper has the shards of all who may join check again, and asks until they agree. It does so after any takeover, since no log says that turns were lost. A shard agrees only once none of its joiners relies on that keeper's earlier word.

As after a restore, broadcasts can pass the member by until it has entered again. That takes a little over a second from when its shard and the keeper reach each other. To list all who may join meanwhile was ruled out: after every takeover, non-members could be tripped, and reported as unconfirmed.

Test: `crossings::an_owner_that_has_lost_a_join_learns_of_it_from_a_shard_that_ran_on` in `crates/tidegate/tests/turns`.

Cost: from 100 ms after a keeper's takeover, a few words and one commit for each such shard, at most 64 shards in 100 ms. One that is away is asked every second. Two more words on the wire.
