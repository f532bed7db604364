# known-39: under loss, a brake is slower than in 0.5.0

Status: open

Found by an outside reading of the manual and the journal (a model). Two of a trip's three copies now wait, to [save packets](../../cheaper-stops.md). At 20% loss with the first follower dead, a brake's p99 is 17 ms, where 0.5.0 had 2.4.

Tried: the second follower sends at once if the first has been silent for 600 ms. That left 23 slow brakes of 500, for 24, so the waiting copies are not the main cause in this test.

Test, expected to fail: `open::brakes::under_loss_with_a_follower_dead_99_of_100_brakes_take_under_5_ms` in `crates/sim/tests/contract`. 24 of 500 take longer. It was not run on 0.5.0.
