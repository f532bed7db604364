# admitted-23: a program that connected for each message shut out stops and the operator

Status: fixed

Found by an outside test of what the manual admitted (a model). A correct program with a `normal` key opened a client for each message. After about 16,370 of them every node was full, and neither a stop button nor `key revoke` could connect.

Cause: one limit for all keys, and a session lasted for 60 s after its client had gone.

Fix, in `crates/link/src/shares.rs`: there is room beyond the 16,384, of which a key gets more only while it holds fewer sessions than are free. The last 6,144 are for keys that may stop, attach or operate. While a node is over half full, a key with over 2,048 sessions loses those that have been silent for 3 s, so such a program does not shut out its own key either.

Weighed and left:

| Option | Why not |
|---|---|
| Evict at each Hello | Choosing a victim walks 16,384 sessions on the I/O thread, hundreds of times a second. Every simple rule also evicted live gateways that share a key. |
| A fixed limit for each key | Fleets that share one key would lose room that they have today. |
| A client says goodbye | It does nothing for one that is killed, and the datagram can be lost. |

A key that opens over 2,000 sessions a second, or keeps 16,384 alive, still fills its own share. It shuts out no other.

Test: the three in `crates/link/tests/link/crowds.rs`, which all failed before.

Cost: a node may hold 24,576 sessions. A quiet client of a crowding key may need a new handshake.
