# clients-11: a `watch` whose reader had died went on waiting to attach

Status: fixed

Found by an outside test (a model), in 5 of 5 runs. `watch` started while its shard did not serve, and its reader ended meanwhile. Once the shard was back it attached, failed to print, and had its machine stopped. In 2 of 5 runs it also displaced its live successor.

Cause: nothing looked at the reader between the connection and the attachment.

Fix: it looks before it attaches, and the wait for the attachment ends with the reader, as every later wait does.

Test: `so_it_does_while_it_waits_to_attach` in `crates/tidegate/tests/commands/relaying.rs`.
