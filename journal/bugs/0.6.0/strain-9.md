# strain-9: a burst of bulk deposes live leaders

Status: open

Found by an outside test under stress (a model), on real processes. Bursts of 30,000 tiny messages beside stops gave one or two takeovers a second, though no node waited long for a core. It is a cause of [drill-10](../drill-10.md).

Cause: each step admits its slice of bulk first, and takes 1.3 to 2.3 ms. A stop waits for one such step at each of three stages, and the sum passes `takeover_delay`. No fix was tried.

Test, expected to fail: `open::steps::a_burst_of_bulk_deposes_no_live_leader` in `crates/sim/tests/contract`. Eight bursts give about ten takeovers. The simulator charges little for admission, so the test needs messages of 500 bytes and a runtime that is 16 times slower.
