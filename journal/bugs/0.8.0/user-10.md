# user-10: one missed heartbeat stopped a machine for good, under the manual's watchdog and its rule for several buttons

Status: fixed

An outside test found it. It showed in 3 of 3 runs. A retired carrier's place in a lane could not be freed either.

**Cause.** An alarm is sent in its actor's name, so that actor was the stop's holder. No order ended one holder's place.

**Fix.** Any sender's resume ends an alarm's stop. `status` shows the places of retired actors and revoked keys as the hold `places`, and `release places` frees those alone.

**Cost.** None beyond that of [the table of stops](../../stop-tables.md).

**Test.** `any_resume_ends_an_alarms_stop_and_no_other_holders`, in `turns/buttons/rows.rs`, and `and_frees_its_place_in_an_interlock`, in `turns/growing/holders.rs`.
