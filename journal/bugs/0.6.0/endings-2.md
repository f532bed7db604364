# endings-2: a quorum that was lost for 2.5 s lost a gateway's crash

Status: fixed

Found by an outside test of [gateways' endings](../../gateway-endings.md) (a model). A gateway left and then failed while two nodes of three were cut off. Its successor drove in 3 of 3 runs.

Cause: in 48b85181 only connecting waited five seconds. Once any node had answered, the report was repeated for a second, as a leave is.

Fix: the report itself is repeated for five seconds, to each shard until that answers. It no longer waits to be connected first.

Test: `test_a_crash_is_reported_through_a_short_loss_of_the_quorum` in `python/tests/test_retracting.py`.

Runs: the outside script passes with two nodes cut off, with all three and with none, once each.

Cost: a failing process takes five seconds to exit if a shard has no quorum, or if its key is refused.
