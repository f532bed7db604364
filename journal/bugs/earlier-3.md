# earlier-3: with `--listen 0.0.0.0`, a node with two addresses could not be reached through a firewall

Status: fixed

Found by an independent test of earlier fixes (a model). No client connected. See `testing/bugs/earlier/listen-any-answers-from-other-address.py`.

Cause: the kernel chose the source address of each answer.

Fix: a node's socket on all addresses notes where each host called it, and answers from there.

Test: `a_socket_on_all_addresses_answers_from_the_one_that_was_called`. It calls over IPv4 only.

Cost: a table look-up for each datagram of such a node.
