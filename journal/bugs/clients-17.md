# clients-17: a key with a long grant cannot connect over a narrow path, even with `mtu = 576`

Status: fixed

Found by an independent test of the clients (a model). Lines of code below are those of 27bd9fb.

- Promised: a grant may take 1,024 bytes; `mtu` is "the largest IP packet to send". Kind: broken promise.
- Saw: on a network that drops packets over 576 bytes, a key that names 60 actors gets "no node answered", 3 of 3. Control (10 actors): connects, 2 of 2.
- Cause: the Hello carries the whole grant in one datagram, whatever the MTU (crates/link/src/handshake.rs, `Attempt::new`).

Fix: a Hello that is too long for the MTU goes in up to three parts, which fit any path. One that fits the MTU but not every path goes whole and in parts by turns: a node of another version can refuse only a whole one. A node has a fixed room for parts, and answers nothing until the Hello is whole.

Test: `paths::the_longest_grant_gets_through_the_narrowest_path_in_any_order` in `crates/link/tests/link`. Script: `testing/bugs/clients/long-grant-on-a-narrow-path.py`.

Cost: a new type of datagram.
