# reports-6: names that timed out hid the nodes that had moved

Status: fixed

Found by an independent test of earlier reports (a model). A running button's stops failed for 55 s. See `testing/bugs/reports/slow-name-hides-moved-node.py`.

Cause: one thread looked the lost names up one after another.

Fix: each lost name is looked up on a thread of its own, one at a time for each name.

Test: `hosts::tests::a_name_that_hangs_hides_no_other`.

Cost: a short-lived thread for each lost name.
