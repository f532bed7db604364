# drill-4: stops failed in a whole run of `two-zones-equipment`

Status: open

Found by the project's own drills. In one run of 27bd9fb nothing failed for 43 s, and then 368 stops did, with 9 `lost_brake`. A stall of the host was not ruled out. The cause of those `lost_brake` may be overload-7, which is fixed.

It showed again in one of three runs of 42022e6: 725 stops were not confirmed and 273 not braked, while the host withheld 179 core-seconds. The checker found no violation. Before that, eight whole runs on a quiet 32-core machine broke no promise: three of 27bd9fb, three of f85efd0, one of d519248 and one with the fix of [drill-8](drill-8.md). The first seven confirmed all 6,084 stops, and the last all but one. Brakes were read only of the last two, which braked all. Since the old code passed too, a stall of the host is the likely cause, and nothing was changed for it.

Test, expected to fail: `testing/bugs/run.py drill-4`.
