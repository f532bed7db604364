# edges-1: with one far shard down, a new gateway was handed nothing

Status: fixed

Found by an independent test of clients and gateways (a model). It had displaced the working gateway in the machine's own shard. See `testing/bugs/edges/attach-waits-for-far-shard.py`.

Cause: `watch`, Python and C take no signal until they are attached, and that waited for every shard.

Fix: a gateway counts as attached half a second after its first welcome at the latest.

Test: `attaching::a_gateway_is_attached_though_one_of_its_shards_is_out_of_reach`.

Cost: after such an attachment a slow shard's commands can still be refused as `not_attached`.
