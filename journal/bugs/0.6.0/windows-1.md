# windows-1: a stop's other commands ended its brake that had a release

Status: partly fixed

Found by an outside test of the fixes for stops (a model), in 8 of 8 runs. A stop with an ordinary handler sent its brake with a release, and then a note. The gateway got neither the brake nor "go safe".

Cause: the fix of [books-6](books-6.md) made the note a safety command, which supersedes older ones.

Fix: if one of such a turn's commands must stay ordinary, the turn's others do too, as in 0.6.0.

Left: a later safety command still drops that brake, as it does for a safety handler's. Since books-6, that includes the command of another stop with an ordinary handler, **which 0.6.0 did not do**. A whole fix would send "go safe" in its place, and was not tried.

Tests: `standing_stops::uncounted::a_stop_does_not_end_its_own_brake_that_has_a_release` in `crates/tidegate/tests/turns`. `nor_does_a_later_heartbeat` is expected to fail.

Cost: a heartbeat can end all of such a turn's commands.
