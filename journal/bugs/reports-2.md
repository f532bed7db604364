# reports-2: nodes that booted before the name server listened on loopback for good

Status: fixed

Found by an independent test of earlier reports (a model). No stop could be sent until each was restarted by hand. See `testing/bugs/reports/boot-before-names-binds-loopback.py`.

Cause: the guard needed some other node to have been found off loopback.

Fix: a node takes loopback only if most nodes in service are found there, and none elsewhere. Otherwise it exits, and its unit restarts it.

Test: `a_node_takes_loopback_only_if_the_cluster_is_seen_to_be_on_its_machine`.

Cost: a cluster on one machine needs `--listen` if half of its names are not found.
