# routes-5: a stop between large safety messages was never repeated to the last replica

Status: fixed

Found by an outside test of the fixes for clients and links (a model). The first fix for [plugs-8](plugs-8.md) repeated the oldest and the newest 24 KiB, and nothing between them.

Fix: beside the oldest, a repeat has a frame from the message that expires next, and one from the message that has waited longest. It looks at the newest 4,096.

Test: `repeated_stops::so_it_does_between_them` in `crates/sim/tests/contract`.

Cost: a repeat of a long safety stream is up to three frames.
