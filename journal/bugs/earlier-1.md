# earlier-1: `status` said that an empty disk would do, of the only copy of a stop

Status: fixed

Found by an earlier review (a model). One node was empty, one behind and one down. See `testing/bugs/earlier/status-calls-last-disk-needless.py`.

Cause: the advice did not look at the replicas that answered.

Fix: a shard's status says whether its replica is blank. With a blank one, the advice is to start the missing node with its disk.

Test: `observe::health::tests::an_empty_disk_is_said_to_do_only_while_both_others_have_data`.

Cost: none.
