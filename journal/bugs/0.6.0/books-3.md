# books-3: a trip on a spawned type did nothing, so an old resume undid its stop

Status: fixed

Found by an outside check of clients' records (a model), on real processes with no fault, in 4 of 4 runs.

Cause: a trip was known only by the endpoints of its listed actors. With none, its two kinds were no stop and no resume. With some, a spawned actor's stop was still left to a keyed interlock, so an old resume for another key ran.

Fix: a trip records its spawnable types. Its kinds are declared, and its stop is one of the whole actor. A spawned actor has no endpoint of its own to trip, and `check` now says so. It refuses a file whose trips disagree about the direction of those kinds. To refuse every spawnable type was rejected, since files that work for their listed actors would no longer load.

Tests: the last two of `standing_stops::uncounted` in `crates/tidegate/tests/turns`. Without the fix the old resume for another key ran. The finder's script and its control pass, in one run each.

Cost: files with such crossed trips are refused.
