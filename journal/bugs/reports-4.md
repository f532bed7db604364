# reports-4: IPv6 nodes that started while no name could be looked up never found each other

Status: fixed

Found by an independent test of earlier reports (a model). They never became ready, and never exited. See `testing/bugs/reports/ipv6-names-never-found.py`.

Cause: with nothing found the family was taken to be IPv4, and later look-ups took only that.

Fix: the first name that is found decides the family. A client that has found none listens on both.

Test: `hosts::tests::nodes_that_turn_out_to_have_ipv6_addresses_are_found`. The client's part has no test.

Cost: none.
