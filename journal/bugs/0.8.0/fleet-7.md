# fleet-7: a stop that went to nobody was a success

Status: fixed

Found by an outside test, in 4 of 4 runs, and 3 of 3 with paired buttons. One `apply` retired a set's only machine and added its successor. A button with the first of the two versions had no recipient, so nothing failed, even while it was cut off and the new machine drove. A stop of a set whose members had all retired succeeded in the same way, which the manual stated.

Cause: success was the absence of a failed report.

Fix: such a broadcast goes to the set's witness, and its refusal is reported. If a fixed set lists nobody, a client's safety broadcast is an error.

Cost: a program that stops an empty fixed set now sees that fail.

Test: `growing::retired::a_stop_fails_while_its_set_has_only_members_that_are_yet_to_join` and `a_stop_fails_if_all_who_may_be_in_its_set_have_retired`.
