# gateways-6: a late packet from a gateway's old address sent its stops there

Status: fixed

Found by an outside test of the gateways (a model). A gateway changed its address, and its last call on the old path came 3 s late. The next stop braked after 0.85 s, where it takes 1 to 4 ms.

Cause: a node took a lane's address from any authentic datagram that was no replay. It also answered in whichever of a client's sessions it had heard last.

Fix: only the datagram with the highest counter on its lane moves that lane's address. A client's sessions are used in the order of their Hellos, which is the client's own order, so `make_current` is gone.

The same mistake was in the handshake. A Hello that was repeated from a new address was answered at the old one, until the attempt lapsed after 10 s. It is now answered where it came from.

Test: the four in `crates/link/tests/link/addresses.rs`, which all failed before.

Cost: none. A lookup for each of a client's datagrams went.
