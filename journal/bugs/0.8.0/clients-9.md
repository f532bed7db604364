# clients-9: with two nodes of three down, `send` holds a stop for half a second, and says that it braked in time

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time.
- **Takes:** Two of a shard's three nodes are down. The third can pass the trip on at once.
- **Seen:** `send rig/0 stop --within 20ms --braked` trips the gateway after 525 to 640 ms. It prints `"not_braked":[]`, and no `late_ms`. It exits with 1 only because the stop is `unconfirmed`. With one node down, the trip came after 15 to 65 ms on the same busy host.
- **Cause (read):** `Purpose::patience` gives the longest wait when no recipient has two replicas (crates/tidegate/src/client/connecting.rs:63). `can_only_trip` shortens it only if no replica at all was reached. So a dead zone costs 50 ms, and a zone with one node left costs 500 ms.
- **Same mistake elsewhere:** `late_ms` looks only at delivered turns, so `not_braked` is never reported as late.
- **Likely fix:** Count a shard with one reached replica as one that can only be tripped. Report a late brake too.
- **Runs:** 3 of 3. Control: 0 of 3.

Test: `testing/bugs/run.py clients-9` is expected to fail.
