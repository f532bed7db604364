# operator-1: once a shard's first three nodes were replaced, gateways and buttons could not connect

Status: fixed

Found by an independent test of the operator's tools (a model), and by others as brakes-7 and clients-1. A key that named its targets or endpoint got "no node answered", every time. See `testing/bugs/operator/narrow-key-after-renewal.py`, `testing/bugs/brakes/gateway-cannot-find-moved-shard.py`, `testing/bugs/clients/narrow-key-after-replacement.py`.

Cause: such a client greeted only the nodes that the file gives its shards, and searched only after a send or an attachment.

Fix: it searches for each shard of its key whose known nodes are all silent, from half a second after its start.

Test: `finding::a_new_button_finds_its_shard_before_it_sends_though_that_borrows_nodes`.

Cost: four small packets a second for each such shard that is out of reach.
