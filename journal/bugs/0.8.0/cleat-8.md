# cleat-8: `send` calls a stop on its second line in time, though it waited a second for the connection

Status: fixed

An outside test (a model) found it before the release of 0.9.0. `send` reads its first lines while it connects, but counted that wait only for line 1. It now counts it for each.

Test: `a_stop_that_waited_for_its_nodes_runs_and_is_reported_late`, with a blank first line.
