# record-3: a backdated stop did not brake a machine whose zone had just gone down

Status: fixed

An outside test showed it in 3 of 3 runs. The zone died, and 200 ms later a stop was sent that was dated 1 s back. The gateway got nothing in 4 s.

**Cause.** A sender turned to the fallback nodes once the replicas had been silent for the stop's whole age. It took that age from the backdated time, so the silence never caught up.

**Fix.** A message [has a second time](../../carried-stops.md), at which it was given. The wait for the fallback nodes counts from that.

**Cost.** Only a backdated message has the second time in its frame.

**Test.** `a_backdated_stop_brakes_a_zone_that_has_just_gone_down`, in `turns/carried_stops.rs`.
