# clients-15: gateways that start together by address are told "no node answered"

Status: open

Found by an independent test of the clients (a model). Lines of code below are those of 27bd9fb.

- Promised: it works if one given node answers. Kind: broken promise.
- Takes: 420 clients for each given node (the brief's 1,260 gateways naming three), and a layout of about 120 KB.
- Saw: 99 and 106 of 420 got `ConnectError`. Control (the cluster file): 0 of 420.
- Cause: a node drops requests for parts beyond its pace, with no queue (crates/proto/src/observe/handout.rs:24). A client that gets none for 1 s throws away what it has, and gives up after 5 s (crates/tidegate/src/layout/seeds.rs, `download`).

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/clients/many-gateways-start-by-address.py`.
