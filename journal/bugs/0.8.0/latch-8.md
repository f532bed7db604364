# latch-8: a late stop is lost if its key's stop of another zone stands and the gateway is cut off, and the machine then moves

Status: fixed

Found before the release of 0.9.0, in a review of the fix of [latch-4](latch-4.md). 0.8.0 lost every late stop.

- **Kind:** a machine moves
- **Takes:** A latch with a flag for each zone, and unpaired stops of one key to the same scope. Zone a's stop is half a second late, and zone b's is delivered meanwhile. The gateway is cut off for 12 s as a's arrives.
- **Seen:** Zone a's stop never has a turn. After zone b's resume the machine drives.
- **Cause (read):** `take_stop` leaves such a stop's turn to the gateway's request while `may_trip` holds, and tells the witness that it is void. A gateway that is never handed the trip never asks.
- **Runs:** 1 of 1, and 0 of 1 with the gateway cut off for 1 s. Control: 0 of 1.
- **Fix:** Such a stop has its turn at once. Each actor remembers its latest 256 turns for stops, so the copies from other witnesses get none ([late stops](../../late-stops.md)).
- **Cost:** One more change in the log for each trip's stop.

Tests: `a_late_stop_has_its_turn_beside_its_keys_other_stop_while_the_gateway_is_cut_off` in `turns/carried_stops.rs`, and `testing/bugs/run.py latch-8`.
