# reports-12: HTTP connections could take all of a node's files

Status: fixed

Found by an independent test of earlier reports (a model). A health check connected in a tight loop. See `testing/bugs/reports/http-uses-up-files.py`.

Cause: a connection that was shut down kept its file until its task ran, and accepting outran that.

Fix: the listener lets the other tasks run before each accept.

Test: `connections_that_have_ended_are_closed_as_fast_as_others_are_accepted`.

Cost: none.
