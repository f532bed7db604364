# routes-4: after a restart, departed clients were recalled before gateways

Status: fixed

Found by an outside test of the fixes for clients and links (a model). With 6,400 dead sessions on the list, a delivered stop braked up to 825 ms late.

Cause: `clients.txt` was sorted by address, and a node calls 64 clients in 10 ms.

Fix: clients that have been silent for 3 s come last. Keys that stop, attach or operate come first, and of those the oldest sessions.

Test: `crowds::a_gateway_is_recalled_before_clients_that_have_gone_or_stop_nothing` in `crates/link/tests/link`.

Cost: none.
