# outside-2: an address in place of a host name ended every running node

Status: fixed

Found by an outside test of saved files and deployments (a model). With a slow name server, three nodes panicked a second after the `apply`.

Cause: the answer to a look-up did not say which name it was for.

Fix: it does, and is dropped unless its node still has that name. Clients run the same code.

Test: `hosts::tests::an_answer_for_a_name_that_its_node_no_longer_has_changes_nothing`, which fails without the comparison. CI has no real name server.

Runs: The finder's script and its control each passed once on real processes. So did a delay of 2.5 s.

Cost: none.
