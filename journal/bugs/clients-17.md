# clients-17: a key with a long grant cannot connect over a narrow path, even with `mtu = 576`

Status: open

Found by an independent test of the clients (a model). Lines of code below are those of 27bd9fb.

- Promised: a grant may take 1,024 bytes; `mtu` is "the largest IP packet to send". Kind: broken promise.
- Saw: on a network that drops packets over 576 bytes, a key that names 60 actors gets "no node answered", 3 of 3. Control (10 actors): connects, 2 of 2.
- Cause: the Hello carries the whole grant in one datagram, whatever the MTU (crates/link/src/handshake.rs, `Attempt::new`).

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/clients/long-grant-on-a-narrow-path.py`.
