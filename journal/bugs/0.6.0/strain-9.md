# strain-9: a burst of bulk deposes live leaders

Status: partly fixed

Found by an outside test under stress (a model), on real processes. Bursts of 30,000 tiny messages beside stops gave one or two takeovers a second, though no node waited long for a core. It is a cause of [drill-10](../drill-10.md).

Cause: each step admits its slice of bulk first, and takes 1.3 to 2.3 ms. A stop waits for one such step at each of three stages, and the sum passes `takeover_delay`.

Two fixes were tried, and neither has been kept:

| change | takeovers in the test | on real processes |
|---|---|---|
| none | about 10 | 3 and 4, under 0.6.0 |
| a step admits only 48 messages for 4 ms after a stop has come | 12 | 2 |
| that, and each 128 bytes of payload count as one more message | 8 | 2 |

The real runs had one core for each node, shared with the clients, so they show little.

A cycle that has read a stop now leaves out the lanes on which it is behind, though never twice running. With that, and with [the changes for floods](../../floods.md), the test has 2 takeovers. They were not measured apart, nor on real processes. By reading, what is left is the first cycle of a burst, which is not yet behind, and the admission of what has been read already.

Test, expected to fail: `open::steps::a_burst_of_bulk_deposes_no_live_leader` in `crates/sim/tests/contract`. Eight bursts give two takeovers. The simulator charges little for admission, so the test needs messages of 500 bytes and a runtime that is 16 times slower.

One more run on three crowded cores had 3 takeovers, with over a second of waiting for a core on each node. So no further fix was tried there.
