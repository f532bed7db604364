# edits-2: an actor that was moved to another declared trip joined a stopped set unstopped

Status: fixed

Found by a reading of the code (a model), and shown in the simulator.

Cause: an open stop passed to other trips only once its own was gone from the set. If other candidates kept it, and the new trip was watched already, the warden saw no edit.

Fix: the warden logs a digest of who has each stop, and when that changed. A stop from before then passes to the trips of those who lack it now, unless their resume has come since. To ask that the new trip has gained an actor too was ruled out: while the rules are replaced, the gain and the loss come in different steps.

Test: `edited_sets::a_stop_follows_an_actor_that_is_moved_to_another_trip` in `crates/tidegate/tests/turns`.

Cost: in a stopped set whose candidates have different trips, any edit of who has the standing stop makes the other trips need their resumes too. So does the upgrade from 0.5.0, which logged no digest.
