# zones-10: `up` failed if any node was retired

Status: fixed

Found by an independent test of zones and rules (a model). It stopped the other nodes too. See `testing/bugs/zones/up-fails-with-retired-node.py`.

Cause: it started every entry of the file.

Fix: it leaves retired nodes out.

Test: `up_leaves_a_retired_node_out`.

Cost: none.
