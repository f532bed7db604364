# clients-15: gateways that start together by address are told "no node answered"

Status: fixed

Found by an independent test of the clients (a model). Lines of code below are those of 27bd9fb.

- Promised: it works if one given node answers. Kind: broken promise.
- Takes: 420 clients for each given node (the brief's 1,260 gateways naming three), and a layout of about 120 KB.
- Saw: 99 and 106 of 420 got `ConnectError`. Control (the cluster file): 0 of 420.
- Cause: a node drops requests for parts beyond its pace, with no queue (crates/proto/src/observe/handout.rs:24). A client that gets none for 1 s throws away what it has, and gives up after 5 s (crates/tidegate/src/layout/seeds.rs, `download`).

Fix: a node queues the requests, one place for each client, and says at once that a part will come. A client waits for as long as it is told that, and keeps the parts that it has. Each part carries a digest of the whole, so it can go on at another node, and never mixes two files. Before, a reload between two parts could do that.

Test: `reach::clients_that_ask_for_the_layout_together_are_all_answered_at_once_and_served_in_turn`. Script: `testing/bugs/clients/many-gateways-start-by-address.py`.

Cost: the pace is the same, so clients that start together all take about as long as the last.
