# page-4: failed stops were overcounted, and timely brakes were called late

Status: fixed

Found by an outside test of the pages in a browser (a model).

**How it showed.** With syncs of 30 ms, one stop of 20 ms counted as two failures, and as a late brake though its trip took 1 ms. With hung disks one counted as 11.

**Cause.** Every failed safety message counted: the stop, its command, and each default stop with its command. A brake was timed by its command alone.

**Fix.** A turn counts once, and default stops do not. The table of outcomes and `explain` still have each message. A command's record has the time of its trip's answer, if that came sooner.

**Tests.** `a_stop_fails_once_whatever_becomes_of_its_command_and_default_stops` in `crates/sim/tests/contract/presence.rs`, and `a_brake_whose_trip_was_prompt_is_in_time_once_however_late_its_command` beside the page's code. In one run in a browser, a real drill with syncs of 250 ms showed 24 failures for 24 stops, and brakes in time. Without the fix it showed 67. That is no test of the suite, since its exact count needs a machine with no takeover.

Cost: a new variant in the history's records. A trip's time includes its answer's way back, and up to 2.5 ms for which that waits.
