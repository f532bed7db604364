# fleet-15: while one node had an edit of its own, buttons that started from seeds stopped nothing

Status: fixed

Found by an outside test, in 4 of 4 runs. Seven of eight buttons connected with no error, and none of their stops tripped a machine until they were restarted.

Cause: a client fetched what the first seed to answer was running, agreed or not. The nodes that served then refused it.

Fix: a client takes only an agreed version. It takes none from a node that is starting with an edit of the actors or the fixed settings, since after a full stop that edit is about to replace it. If no seed has more to offer within five seconds, opening fails and says why, and `open_when_up` goes on waiting. `status`, `found` and the commands that read the layout then fall back on what a node runs, since they have work among nodes that have not agreed.

A fallback for every client was the other way. But a button would then be deaf whenever the sound seeds were a second late.

Cost: a client cannot start from seeds before the cluster has agreed on its first layout, and `status` or `found` with seeds then takes five seconds longer. Nodes that start from seeds still take an edit, since an edit at a full stop reaches them in no other way.

Tests: `one_nodes_edit_reaches_no_client_or_command_that_starts_from_it` and `a_client_takes_no_layout_from_nodes_that_have_not_agreed_on_it` in `crates/tidegate/tests/commands`.
